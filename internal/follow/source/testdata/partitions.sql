-- Partitions are tables of their own, so attaching or detaching one sends no rows.
CREATE TABLE visits (id int, yr int, note text, PRIMARY KEY (id, yr)) PARTITION BY LIST (yr);
CREATE TABLE visits_30 PARTITION OF visits FOR VALUES IN (2030);
CREATE TABLE visits_31 PARTITION OF visits FOR VALUES IN (2031) PARTITION BY HASH (id);
CREATE TABLE visits_31_all PARTITION OF visits_31 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE visits_32 (note text, yr int, id int, PRIMARY KEY (id, yr));
CREATE TABLE base (id int);
CREATE TABLE derived (extra int) INHERITS (base);
INSERT INTO visits VALUES (1, 2030, 'a'), (2, 2031, 'b');
INSERT INTO visits_32 VALUES ('c', 2032, 3);
INSERT INTO base VALUES (1);
INSERT INTO derived VALUES (2, 2);
-- step
UPDATE visits SET yr = 4061 - yr; UPDATE base SET id = id + 1;
-- step
ALTER TABLE visits ATTACH PARTITION visits_32 FOR VALUES IN (2032); UPDATE visits SET note = 'all';
-- step
CREATE TABLE visits_33 PARTITION OF visits FOR VALUES IN (2033); INSERT INTO visits VALUES (4, 2033);
ALTER TABLE visits ADD n int DEFAULT 3;
-- step resends
ALTER TABLE visits ALTER n TYPE bigint USING n + id;
-- step
ALTER TABLE visits DETACH PARTITION visits_30 CONCURRENTLY;
-- step
TRUNCATE visits_31; DROP TABLE visits_33;
