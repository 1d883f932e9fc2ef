-- An agent comes or goes.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
UPDATE account_users SET availability = ('{online,busy,offline}'::text[])[1 + :salt % 3] WHERE user_id = :user;
