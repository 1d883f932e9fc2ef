-- A stored whole row lacks the columns that came later, although its printed text has them.
CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 1)
CREATE VIEW joined AS SELECT to_json(j) FROM (a CROSS JOIN (SELECT 1 AS one) b) j
ALTER TABLE a DROP n
? TABLE joined
ALTER TABLE a ADD n int
! make the definition again ? TABLE joined
CREATE OR REPLACE VIEW joined AS SELECT to_json(j) FROM (a CROSS JOIN (SELECT 1 AS one) b) j
? TABLE joined
CREATE TABLE c (id int PRIMARY KEY, gone int, "a b" int); INSERT INTO c VALUES (1, 2, 3); ALTER TABLE c DROP gone
CREATE FUNCTION each_c() RETURNS SETOF c LANGUAGE sql STABLE AS 'TABLE c'
CREATE FUNCTION run_c() RETURNS SETOF c LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT * FROM c; END'
CREATE VIEW called AS SELECT to_json(f) FROM each_c() f
CREATE VIEW unnamed AS SELECT to_json(each_c.*) FROM each_c()
CREATE VIEW run AS SELECT to_json(f) FROM run_c() f
CREATE VIEW column_only AS SELECT id FROM each_c() f
? TABLE called
? TABLE unnamed
ALTER TABLE c RENAME "a b" TO m
? TABLE called
ALTER TABLE c DROP m
ALTER TABLE c ADD m int DEFAULT 7
! make the definition again ? TABLE called
! make the definition again ? TABLE unnamed
? TABLE run
? TABLE column_only
? SELECT to_json(f) FROM each_c() f
CREATE OR REPLACE VIEW called AS SELECT to_json(f) FROM each_c() f
? TABLE called
ALTER TABLE c ADD n int DEFAULT 8
! make the definition again ? TABLE called
