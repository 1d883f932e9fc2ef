-- Tables come and go, and rows change through cascades, triggers and savepoints.
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);
CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM parents;
INSERT INTO parents VALUES (1), (2), (3);
INSERT INTO children VALUES (1, 1), (2, 1), (3, 2);
INSERT INTO cache VALUES (1), (2);
-- step
CREATE SCHEMA other; CREATE TABLE other.history (parent int); INSERT INTO other.history VALUES (0);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO other.history VALUES (OLD.id); RETURN NULL; END';
CREATE TRIGGER note AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION note();
-- step
BEGIN; DELETE FROM parents WHERE id = 1; SAVEPOINT s; DELETE FROM parents; ROLLBACK TO s; UPDATE parents SET id = 9 WHERE id = 2; COMMIT;
-- step resends
CREATE TABLE snapshot AS SELECT * FROM children; SELECT * INTO other.snapshot FROM parents;
-- step resends
ALTER TABLE cache SET LOGGED; INSERT INTO cache VALUES (3);
-- step
INSERT INTO snapshot VALUES (5, 5); DROP TABLE snapshot; CREATE TABLE snapshot (name text PRIMARY KEY); INSERT INTO snapshot VALUES ('again');
-- step
CREATE TABLE fleeting (id int); INSERT INTO fleeting VALUES (1); DROP TABLE fleeting;
-- step
INSERT INTO parents VALUES (4); TRUNCATE parents CASCADE; INSERT INTO parents VALUES (5);
-- step resends
ALTER PUBLICATION fanlight DROP TABLE parents; INSERT INTO parents VALUES (6);
-- step
CREATE EXTENSION citext; ALTER TABLE parents SET SCHEMA other; ALTER SCHEMA other RENAME TO another; INSERT INTO another.parents VALUES (7);
-- step
GRANT CREATE ON SCHEMA public TO anon; SET ROLE anon; CREATE TABLE theirs (id int); INSERT INTO theirs VALUES (1); UPDATE theirs SET id = 2;
ALTER TABLE theirs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
-- step resends
SET ROLE anon; ALTER TABLE theirs ALTER id TYPE text;
-- step
DROP SCHEMA another CASCADE; DROP OWNED BY anon;
