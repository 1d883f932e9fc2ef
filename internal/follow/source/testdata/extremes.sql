-- Values at the edge of what PostgreSQL holds.
CREATE TABLE edges (id int PRIMARY KEY, j json, jb jsonb, n numeric, iv interval);
INSERT INTO edges (id, j) VALUES (1, '"\u0000 \ud800"'), (2, (repeat('[', 11000) || '"]\"\\", {}' || repeat(']', 11000))::json), (3, '1e999999');
INSERT INTO edges (id, jb) VALUES (4, (repeat('[', 11000) || repeat(']', 11000))::jsonb), (5, '[1e131071, 1e-16383]');
INSERT INTO edges (id, n) VALUES (6, 1e131071), (7, 1e-16383);
INSERT INTO edges (id, iv) VALUES (8, '-178000000 years -2147483647 days -2562047788 hours');
-- step
UPDATE edges SET id = id + 100;
-- step resends
ALTER TABLE edges ALTER id TYPE bigint;
-- step
INSERT INTO edges (id, jb) VALUES (9, jsonb_build_array(repeat('x', 17000000)));
