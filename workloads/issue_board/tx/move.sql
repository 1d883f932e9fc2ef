-- Here as in most scripts, the teams of big orgs are the busiest, and so are a team's first project and its newest issues.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
\set issue :project * 1000 + random_zipfian(0, 7, 1.1)
\set user :team * 10 + random(0, 9)
\set status random(1, 6)
BEGIN;
UPDATE issues SET status = ('{backlog,todo,started,started,done,done}'::text[])[:status::int], updated_at = now() WHERE id = id_of('issue', :issue);
INSERT INTO activity (org_id, project_id, issue_id, actor_id, verb)
VALUES (id_of('org', org_of(:team)), id_of('project', :project), id_of('issue', :issue), id_of('user', :user), 'moved');
COMMIT;
