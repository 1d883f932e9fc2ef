-- schema.sql says how things are numbered. A project has 8 issues, and on average :issues more, or a quarter of that outside the big orgs.
INSERT INTO orgs SELECT id_of('org', t), 'org-' || t, 'Company ' || t FROM generate_series(0, :users / 10 - 1) t WHERE org_of(t) = t;

INSERT INTO profiles
SELECT id_of('user', u),
       ('{Ada,Ben,Cleo,Dev,Eli,Fay,Gus,Hana,Ivo,Jun,Kai,Lena,Mo,Nia,Omar,Pia}'::text[])[1 + draw(u, 1, 16)] || ' '
       || ('{Adler,Brandt,Costa,Diaz,Eze,Fischer,Garcia,Haddad,Ito,Jensen,Khan,Larsen,Meyer,Novak,Okafor,Park}'::text[])[1 + draw(u, 2, 16)],
       'user' || u || '@example.com', now() - draw(u, 3, 10000) * interval '1 minute'
FROM generate_series(0, :users - 1) u;

INSERT INTO org_members
SELECT id_of('org', org_of(u / 10)), id_of('user', u), CASE WHEN u % 20 = 0 THEN 'admin' ELSE 'member' END FROM generate_series(0, :users - 1) u;

INSERT INTO teams SELECT id_of('team', t), id_of('org', org_of(t)), 'Team ' || t, t % 10 = 7 FROM generate_series(0, :users / 10 - 1) t;

INSERT INTO team_members SELECT id_of('team', u / 10), id_of('user', u), true FROM generate_series(0, :users - 1) u;
INSERT INTO team_members
SELECT id_of('team', org_of(u / 10) + draw(u, k, teams_beside(u / 10))), id_of('user', u), false
FROM generate_series(0, :users / 2 - 1) u, generate_series(1, 2) k ON CONFLICT DO NOTHING;

INSERT INTO projects
SELECT id_of('project', p), id_of('org', org_of(p / 4)), id_of('team', p / 4), id_of('user', p / 4 * 10 + p % 4),
       'Project ' || left(md5(p::text), 6), p % 8 = 7
FROM generate_series(0, :users / 10 * 4 - 1) p;

INSERT INTO project_follows
SELECT id_of('user', u), id_of('project', CASE WHEN k > 3 THEN org_of(u / 10) * 4 + skewed(u, k, teams_beside(u / 10) * 4) ELSE u / 10 * 4 + k - 1 END)
FROM generate_series(0, :users - 1) u, generate_series(1, 8) k ON CONFLICT DO NOTHING;

INSERT INTO labels
SELECT id_of('label', t * 100 + l), id_of('org', t), coalesce(('{bug,feature,chore,design,security,regression}'::text[])[l + 1], 'area-' || l),
       '#' || left(md5(l::text), 6)
FROM generate_series(0, :users / 10 - 1) t, generate_series(0, 59) l WHERE org_of(t) = t AND (t < :users / 50 OR l < 10);

CREATE TABLE seeded AS
SELECT p * 1000 + k AS n, k, size, p, p / 4 AS t, org_of(p / 4) AS o, id_of('issue', p * 1000 + k) AS issue,
       now() - interval '1 day' - (k * 1000 + draw(p * 1000 + k, 2, 1000)) * 60000::bigint / size * interval '1 second' AS at
FROM (SELECT p, 8 + skewed(p, 1, CASE WHEN p / 4 < :users / 50 THEN 4 * :issues ELSE :issues END) AS size
      FROM generate_series(0, :users / 10 * 4 - 1) p) project,
     generate_series(0, size - 1) k;

INSERT INTO issues
SELECT issue, id_of('org', o), id_of('team', t), id_of('project', p), CASE WHEN draw(n, 4, 6) = 0 AND k + 3 < size THEN id_of('issue', n + 3) END,
       (p - o * 4) * 1000 + size - k, phrase(n),
       CASE WHEN draw(n, 5, size) > (size + k) / 2 THEN ('{backlog,backlog,todo,todo,started}'::text[])[1 + draw(n, 6, 5)]
            WHEN draw(n, 6, 10) = 0 THEN 'cancelled' ELSE 'done' END,
       4 - skewed(n, 7, 4), nullif(draw(n, 8, 9), 0), draw(n, 9, 50) = 0, near(t, n, 10), CASE WHEN draw(n, 11, 5) > 0 THEN near(t, n, 12) END,
       CASE WHEN draw(n, 13, 5) = 0 THEN at::date + 60 END, at, least(now() - draw(n, 14, 86400) * interval '1 second', at + draw(n, 14, 43200) * interval '1 minute')
FROM seeded ORDER BY at;

INSERT INTO comments
SELECT id_of('comment', n::bigint * 100 + c), issue, near(t, n::bigint * 100 + c, 15), 'I looked at this. ' || phrase(n + c) || ' comes first.', at + c * interval '11 minutes 1 second'
FROM seeded, generate_series(1, CASE WHEN draw(n, 16, 200) = 0 THEN 40 ELSE skewed(n, 17, 9) END) c;

INSERT INTO issue_labels
SELECT issue, id_of('label', o * 100 + skewed(n, 18 + l, CASE WHEN t < :users / 50 THEN 60 ELSE 10 END))
FROM seeded, generate_series(1, draw(n, 18, 3)) l ON CONFLICT DO NOTHING;

INSERT INTO watchers
SELECT issue, near(t, n, 21 + w), at + draw(n, 24, 8) * interval '12 minutes' FROM seeded, generate_series(1, skewed(n, 21, 4)) w ON CONFLICT DO NOTHING;

INSERT INTO activity (org_id, project_id, issue_id, actor_id, verb, created_at)
SELECT id_of('org', o), id_of('project', p), issue, near(t, n, 25), ('{created,assigned,moved,closed}'::text[])[1 + draw(n, 26, 4)], at + interval '1 minute'
FROM seeded WHERE k < size * 4 / 5 ORDER BY at;

INSERT INTO notifications (user_id, issue_id, actor_id, reason, read_at, created_at)
SELECT near(t, n, 27), issue, near(t, n, 28), ('{mention,assigned,comment}'::text[])[1 + draw(n, 29, 3)],
       CASE WHEN draw(n, 30, 4) > 0 THEN at + interval '1 hour' END, at + interval '2 minutes'
FROM seeded ORDER BY at;

INSERT INTO documents
SELECT id_of('document', n), id_of('org', o), CASE WHEN draw(n, 34, 3) > 0 THEN id_of('team', t) END, near(t, n, 35), 'Notes: ' || phrase(n), at
FROM seeded WHERE k % 7 = 0;

INSERT INTO document_shares
SELECT id_of('document', n), near(t, n, 36 + s) FROM seeded, generate_series(1, draw(n, 36, 3)) s WHERE k % 7 = 0 ON CONFLICT DO NOTHING;

DROP TABLE seeded;
