-- A known contact starts another conversation.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set conversation (:team * 2 + random(0, 1)) * 1000 + random_zipfian(0, 9, 1.1)
\set salt random(0, 1000000000)
WITH begun AS (
  INSERT INTO conversations (id, account_id, inbox_id, contact_id, waiting_since)
  VALUES (nextval('arrivals'), account_of(:team), :conversation / 1000, :conversation - :conversation % 2, now()) RETURNING id)
INSERT INTO messages (conversation_id, content) SELECT id, sentence(:salt) FROM begun;
