-- A project's oldest open issue is closed, so that open issues do not pile up.
\set team least(random(0, :users / 10 - 1), random(0, :users / 10 - 1))
\set project :team * 4 + random_zipfian(0, 3, 1.2)
UPDATE issues SET status = 'done', updated_at = now()
WHERE id = (SELECT id FROM issues WHERE project_id = id_of('project', :project) AND status IN ('backlog', 'todo', 'started') ORDER BY created_at, id LIMIT 1);
