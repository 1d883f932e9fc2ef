-- A member clears their notifications.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
UPDATE notifications SET read = true WHERE user_id = :user AND NOT read;
