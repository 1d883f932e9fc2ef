CREATE TABLE states (id int PRIMARY KEY, next int); INSERT INTO states VALUES (1, 2), (2, 1); CREATE TABLE tasks (id int PRIMARY KEY, state int, note text); INSERT INTO tasks VALUES (1, 1)
=> INSERT 0 1

-- A locked row that changed keeps its partner or loses it, and finds no other.
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN states s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN states s ON s.id = t.state - 1 FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN states s ON s.id >= t.state ORDER BY s.id FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 2 (2|) (2|2)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id, n.id FROM tasks t LEFT JOIN states s ON s.id = t.state LEFT JOIN states n ON n.id = s.next FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2||)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.one FROM (SELECT id, 1 AS one FROM states) s RIGHT JOIN tasks t ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state FROM tasks t LEFT JOIN states s ON s.id = t.state WHERE coalesce(s.next, 0) > 0 FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 0
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET note = 'new'; UPDATE states SET next = next + 2
=> UPDATE 2
b& SELECT t.note, s.next FROM tasks t LEFT JOIN states s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (new|2)

-- A lateral item keeps its row too.
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN LATERAL (SELECT id FROM states WHERE id = t.state) s ON true FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN LATERAL (SELECT id FROM states WHERE id = t.state LIMIT 1) s ON true FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|1)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.n FROM tasks t, LATERAL (SELECT count(*) AS n FROM states WHERE id <= t.state) s FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|1)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, g FROM tasks t, generate_series(t.state, t.state) g FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|1)
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET note = 'new'
=> UPDATE 1
b& SELECT t.note, s.n FROM tasks t LEFT JOIN LATERAL (SELECT id + t.state AS n FROM states WHERE id = 1) s ON true FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (new|2)

-- A partner's own computed columns and joins do not depend on the row.
CREATE VIEW named AS SELECT id, 'state ' || id AS name FROM states; UPDATE tasks SET state = 1
=> UPDATE 1
BEGIN; UPDATE tasks SET state = NULL
=> UPDATE 1
b& SELECT t.state, s.name FROM tasks t LEFT JOIN named s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (|)
UPDATE tasks SET state = 1
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id, s.next FROM tasks t LEFT JOIN (SELECT id, coalesce(next, 0) AS next FROM states) s ON s.id >= t.state ORDER BY s.id FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 2 (2||) (2|2|3)
UPDATE tasks SET state = 1
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id, n.name FROM tasks t LEFT JOIN (states s LEFT JOIN named n ON n.id = s.id) ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2||)
UPDATE tasks SET state = 1
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.name FROM tasks t LEFT JOIN LATERAL (SELECT upper(name) AS name FROM named WHERE id = t.state) s ON true FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)

-- A union is read again, and may have another partner.
UPDATE tasks SET state = 1
=> UPDATE 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t LEFT JOIN (SELECT id FROM states UNION ALL SELECT id + 2 FROM states) s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|2)
