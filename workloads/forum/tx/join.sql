-- A member swaps their further groups for another.
\set group least(random(0, :users / 25 - 1), random(0, :users / 25 - 1))
\set user :group * 25 + random(0, 24)
\set salt random(0, 1000000000)
BEGIN;
DELETE FROM group_users WHERE user_id = :user AND group_id <> :group;
INSERT INTO group_users VALUES (group_near(:group, :salt, 1), :user) ON CONFLICT DO NOTHING;
COMMIT;
