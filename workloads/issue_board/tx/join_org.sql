\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
BEGIN;
INSERT INTO profiles (id, full_name, email) VALUES (id_of('new user', nextval('arrivals')), 'Zed New', 'new' || currval('arrivals') || '@example.com');
INSERT INTO org_members VALUES (id_of('org', org_of(:team)), id_of('new user', currval('arrivals')));
COMMIT;
