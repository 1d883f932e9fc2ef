-- A whole row in stored text has the names of the tree, or is refused where the text cannot be matched with it.
CREATE TABLE a (id int PRIMARY KEY, name text, k int, x int, x_1 int)
CREATE TABLE b (id int PRIMARY KEY, a_id int, name text, k int)
INSERT INTO a VALUES (1, 'ann', 1, 2, 3)
INSERT INTO b VALUES (7, 1, 'order', 1)
CREATE VIEW alike AS SELECT (SELECT to_json(t) FROM (SELECT 1 AS id, 2 AS id) t) one, (SELECT to_json(t) FROM (SELECT 1, 2) t (id, id_1)) other
! prints like another ? TABLE alike
CREATE VIEW repeated AS SELECT to_json(y) FROM (SELECT (x.t).* FROM (SELECT t FROM (SELECT a.id, b.id FROM a, b) t) x) y
! its row has twice ? TABLE repeated
CREATE VIEW single AS SELECT (x.t).a_id FROM (SELECT t FROM (SELECT * FROM a, b) t) x
? TABLE single
CREATE VIEW twice_numbered AS SELECT to_json(t) FROM (SELECT 1 AS id, 2 AS id, 3 AS id_1) t
? TABLE twice_numbered
CREATE VIEW handed_down AS SELECT doc FROM ((SELECT id, k FROM a) x CROSS JOIN LATERAL (SELECT to_json(x) AS doc) d JOIN b USING (k)) j (z)
? TABLE handed_down
CREATE VIEW joined AS SELECT to_json(j) FROM (a JOIN b USING (k)) j
? TABLE joined
ALTER TABLE a RENAME k TO key
? TABLE joined
ALTER TABLE a ADD extra int
! new or renamed columns ? TABLE joined
? TABLE single
DROP VIEW single
ALTER TABLE a DROP extra, DROP x
? TABLE joined
ALTER TABLE b RENAME a_id TO owner
! new or renamed columns ? TABLE joined
