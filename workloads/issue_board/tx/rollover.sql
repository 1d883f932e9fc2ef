-- A big org ends its cycle: what its teams had planned and what they had left for later change places.
\set team random(0, :users / 50 - 1)
UPDATE issues SET status = CASE status WHEN 'todo' THEN 'backlog' ELSE 'todo' END
WHERE org_id = id_of('org', org_of(:team)) AND created_at > now() - interval '180 days' AND status IN ('backlog', 'todo');
