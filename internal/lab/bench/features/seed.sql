-- Row i is in group 1 + i % 20. Each owner has 100 rows. One row in 5,003 has no parent. Group 21 has ten rows.
INSERT INTO items
SELECT i, 1 + i % 20, 1 + i / 100, CASE WHEN i % 5003 <> 0 THEN i / 2 END,
       (CASE i / 20 % 7 WHEN 0 THEN 'high' WHEN 1 THEN 'low' ELSE 'normal' END)::level,
       CASE i % 3 WHEN 0 THEN 'É' WHEN 1 THEN 'b' ELSE 'Z' END || md5(i::text), 'C' || i || '-' || i % 977,
       i * 7919 % 100003, i * 104729 % 1009, i * 31 % 50000 / 100.0,
       ARRAY['t' || i % 1000, 'u' || i % 7], jsonb_build_object('ref', 'R' || i, 'size', i % 100),
       now() - interval '1 hour' - (:rows - i) * interval '1 second', CASE WHEN i % 3 = 0 THEN now() - i * interval '1 second' END
FROM generate_series(1::bigint, :rows) AS i;

INSERT INTO notes SELECT i, i * 13 % :rows, 'Note ' || i FROM generate_series(0::bigint, :rows / 2) AS i;
INSERT INTO groups SELECT g, g, 'Group ' || g FROM generate_series(1, 20) AS g;
INSERT INTO groups VALUES (21, 21, 'Small');
UPDATE items SET group_id = 21 WHERE id BETWEEN 1001 AND 1010;
INSERT INTO members SELECT u, 1 + (u - 1) % 20, true FROM generate_series(1, 1000) AS u;
INSERT INTO members VALUES (1, 21, false);
INSERT INTO team_members SELECT u, 1 + (u - 1) % 20 FROM generate_series(1, 1000) AS u;
INSERT INTO folders SELECT f, CASE WHEN f > 21 THEN (f - 18) / 4 END FROM generate_series(1, :rows / 10) AS f;
INSERT INTO tick VALUES (1, 0);
ANALYZE;
