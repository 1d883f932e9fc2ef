-- An agent clears their notifications.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set user :team * 10 + random(0, 9)
UPDATE notifications SET read_at = now() WHERE user_id = :user AND read_at IS NULL;
