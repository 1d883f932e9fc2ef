-- A trainee becomes an agent, or the other way.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
UPDATE account_users SET custom_role_id = CASE WHEN custom_role_id IS NULL THEN 2 * account_id END WHERE user_id = :team * 10 + 8;
