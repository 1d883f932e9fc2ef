-- A contact writes, which reopens the conversation and tells its agent.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set salt random(0, 1000000000)
BEGIN;
UPDATE conversations SET last_activity_at = now(), status = 'open', waiting_since = coalesce(waiting_since, now()) WHERE id = :conversation;
INSERT INTO messages (conversation_id, content) VALUES (:conversation, sentence(:salt));
UPDATE contacts SET last_activity_at = now() WHERE id = :conversation - :conversation % 2;
INSERT INTO notifications (user_id, conversation_id, kind) SELECT assignee_id, id, 'message' FROM conversations WHERE id = :conversation AND assignee_id IS NOT NULL;
COMMIT;
