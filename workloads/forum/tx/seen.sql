-- A member is about.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
UPDATE users SET last_seen_at = now() WHERE id = :user;
