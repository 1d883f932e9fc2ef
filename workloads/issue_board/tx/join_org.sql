\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set user random(1000000000, 100000000000000)
BEGIN;
INSERT INTO profiles (id, full_name, email) VALUES (id_of('user', :user), 'Zed New', id_of('user', :user)::text || '@example.com');
INSERT INTO org_members VALUES (id_of('org', org_of(:team)), id_of('user', :user));
COMMIT;
