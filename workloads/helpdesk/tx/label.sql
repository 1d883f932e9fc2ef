-- A conversation swaps its labels for one.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set salt random(0, 1000000000)
BEGIN;
UPDATE conversations SET priority = nullif(:salt % 4, 0) WHERE id = :conversation;
DELETE FROM taggings WHERE conversation_id = :conversation;
INSERT INTO taggings VALUES (:conversation, account_of(:team) * 100 + :salt % 10) ON CONFLICT DO NOTHING;
COMMIT;
