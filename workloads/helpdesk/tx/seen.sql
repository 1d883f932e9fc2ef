-- An agent looks at a conversation.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
UPDATE conversations SET agent_last_seen_at = now() WHERE id = :conversation;
