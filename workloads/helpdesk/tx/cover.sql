-- An agent swaps the inboxes that they cover for another, and its conversations with them.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
BEGIN;
DELETE FROM inbox_members WHERE user_id = :user AND inbox_id / 2 <> :team;
INSERT INTO inbox_members VALUES (team_near(:team, :salt, 1) * 2, :user) ON CONFLICT DO NOTHING;
COMMIT;
