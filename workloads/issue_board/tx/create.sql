\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set user :team * 10 + random(0, 9)
\set salt random(0, 1000000000)
\set label random_zipfian(0, 9, 1.2)
BEGIN;
INSERT INTO issues (id, org_id, team_id, project_id, number, title, estimate, confidential, creator_id)
VALUES (id_of('new issue', nextval('arrivals')), id_of('org', org_of(:team)), id_of('team', :team), id_of('project', :project), currval('arrivals'),
        phrase(:salt), nullif(draw(:salt, 8, 9), 0), draw(:salt, 9, 50) = 0, id_of('user', :user));
INSERT INTO issue_labels VALUES (id_of('new issue', currval('arrivals')), id_of('label', org_of(:team) * 100 + :label));
INSERT INTO watchers (issue_id, user_id) VALUES (id_of('new issue', currval('arrivals')), id_of('user', :user));
INSERT INTO activity (org_id, project_id, issue_id, actor_id, verb)
VALUES (id_of('org', org_of(:team)), id_of('project', :project), id_of('new issue', currval('arrivals')), id_of('user', :user), 'created');
COMMIT;
