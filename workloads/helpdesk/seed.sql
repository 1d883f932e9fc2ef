-- schema.sql says how things are numbered. An inbox has 10 conversations, and up to :conversations more, or a third of that outside the big accounts.
INSERT INTO accounts SELECT t, 'Company ' || t FROM generate_series(0, :users / 10 - 1) t WHERE account_of(t) = t;
INSERT INTO users SELECT u, person(u), 'agent' || u || '@example.com' FROM generate_series(0, :users - 1) u;
INSERT INTO custom_roles SELECT 2 * id, id, 'Trainee', '{unassigned}'::text[] FROM accounts;
INSERT INTO custom_roles SELECT 2 * id + 1, id, 'Supervisor', '{conversations,notes,contacts}'::text[] FROM accounts;
INSERT INTO account_users
SELECT account_of(u / 10), u, u = account_of(u / 10) * 10 OR u % 100 = 0, CASE u % 10 WHEN 8 THEN 2 * account_of(u / 10) WHEN 9 THEN 2 * account_of(u / 10) + 1 END
FROM generate_series(0, :users - 1) u;

INSERT INTO teams SELECT t, account_of(t), 'Team ' || t FROM generate_series(0, :users / 10 - 1) t;
INSERT INTO team_members SELECT u / 10, u FROM generate_series(0, :users - 1) u;
INSERT INTO inboxes SELECT i, account_of(i / 2), 'Inbox ' || i, ('{email,web}'::text[])[1 + i % 2] FROM generate_series(0, :users / 5 - 1) i;
INSERT INTO inbox_members SELECT u / 10 * 2 + k, u FROM generate_series(0, :users - 1) u, generate_series(0, 1) k;
INSERT INTO inbox_members SELECT team_near(u / 10, u, k) * 2 + k % 2, u FROM generate_series(0, :users / 2 - 1) u, generate_series(1, 2) k ON CONFLICT DO NOTHING;
INSERT INTO labels SELECT a.id * 100 + l, a.id, 'label-' || l FROM accounts a, generate_series(0, 9) l;

CREATE TABLE seeded AS
SELECT i * 1000::bigint + k AS n, k, i, i / 2 AS t, account_of(i / 2) AS a, now() - (k * 3600 + draw(i * 1000 + k, 2, 3600)) * interval '1 second' AS at
FROM (SELECT i, 10 + draw(i, 1, CASE WHEN i / 2 < :users / 50 THEN :conversations ELSE :conversations / 3 END) AS size FROM generate_series(0, :users / 5 - 1) i) inbox,
     generate_series(0, size - 1) k;

INSERT INTO contacts
SELECT n, a, person(n), 'contact' || n || '@example.com', jsonb_build_object('plan', ('{free,team,business}'::text[])[1 + draw(n, 3, 3)]), at FROM seeded WHERE k % 2 = 0;

INSERT INTO conversations
SELECT n, a, i, n - k % 2, CASE WHEN draw(n, 4, 3) = 0 THEN team_near(t, n, 5) END, CASE WHEN draw(n, 6, 4) > 0 THEN t * 10 + draw(n, 7, 10) END,
       CASE WHEN k < 10 OR draw(n, 8, 8) = 0 THEN 'open' WHEN draw(n, 9, 10) = 0 THEN 'pending' ELSE 'resolved' END, nullif(draw(n, 10, 4), 0),
       CASE WHEN k < 10 AND draw(n, 11, 2) = 0 THEN at END, at - draw(n, 12, 3) * interval '2 minutes', at, at - interval '1 hour'
FROM seeded;

INSERT INTO conversation_participants SELECT n, team_near(t, n, 13) * 10 + draw(n, 14, 10) FROM seeded WHERE draw(n, 15, 3) = 0;
INSERT INTO taggings SELECT n, a * 100 + least(draw(n, 16 + j, 10), draw(n, 26 + j, 10)) FROM seeded, generate_series(1, draw(n, 16, 3)) j ON CONFLICT DO NOTHING;

INSERT INTO messages (conversation_id, sender_id, private, content, created_at)
SELECT n, CASE WHEN j % 2 = 1 THEN t * 10 + draw(n, 7, 10) END, j % 6 = 5, sentence(n + j), at - j * interval '1 minute'
FROM seeded, generate_series(0, 1 + draw(n, 17, 8)) j;
INSERT INTO attachments (message_id, file_name, bytes) SELECT id, 'scan-' || id || '.pdf', 1000 + draw(id, 18, 900000) FROM messages WHERE id % 12 = 0;

INSERT INTO notifications (user_id, conversation_id, kind, read_at, created_at)
SELECT t * 10 + draw(n, 7, 10), n, 'assignment', CASE WHEN k > 3 THEN at END, at FROM seeded WHERE k < 30;
DROP TABLE seeded;
