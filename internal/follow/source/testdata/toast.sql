-- Large values that an update leaves alone are not in the log.
CREATE FUNCTION noise(n int) RETURNS text LANGUAGE sql RETURN (SELECT string_agg(md5(i::text), '') FROM generate_series(1, n) i);
CREATE TABLE docs (id int PRIMARY KEY, body text, n int);
CREATE TABLE whole (id int PRIMARY KEY, body text, n int);
ALTER TABLE whole REPLICA IDENTITY FULL;
CREATE TABLE keyless (body text, n int);
CREATE TABLE long_keys (id text PRIMARY KEY, n int);
ALTER TABLE long_keys ALTER id SET STORAGE EXTERNAL;
INSERT INTO docs VALUES (1, noise(5000), 0);
INSERT INTO whole VALUES (1, noise(5000), 0);
INSERT INTO keyless VALUES (noise(5000), 0);
INSERT INTO long_keys VALUES (noise(75), 0);
-- step
UPDATE docs SET n = 1; UPDATE whole SET n = 1; UPDATE keyless SET n = 1; UPDATE long_keys SET n = 1;
-- step
UPDATE docs SET id = 2; UPDATE whole SET id = 2;
-- step
INSERT INTO docs VALUES (3, noise(400), 0); UPDATE docs SET n = 5; UPDATE docs SET body = NULL WHERE id = 2;
-- step resends
ALTER TABLE docs ALTER n TYPE bigint;
-- step
DELETE FROM long_keys; DELETE FROM keyless;
