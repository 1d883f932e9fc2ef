-- The channel reports on the latest message.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
UPDATE messages SET status = 'read' WHERE id = (SELECT id FROM messages WHERE conversation_id = :conversation ORDER BY created_at DESC LIMIT 1);
