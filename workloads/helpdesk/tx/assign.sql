-- A conversation goes to another agent, or back to all.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
UPDATE conversations SET assignee_id = CASE WHEN :salt % 4 > 0 THEN :user END WHERE id = :conversation;
