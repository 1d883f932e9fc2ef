-- An agent answers, or leaves a private note.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
BEGIN;
UPDATE conversations SET last_activity_at = now(), agent_last_seen_at = now(), waiting_since = NULL WHERE id = :conversation;
INSERT INTO messages (conversation_id, sender_id, private, content) VALUES (:conversation, :user, :salt % 8 = 0, sentence(:salt));
COMMIT;
