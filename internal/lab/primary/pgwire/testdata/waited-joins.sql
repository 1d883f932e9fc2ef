CREATE TABLE states (id int PRIMARY KEY, next int); INSERT INTO states VALUES (1, 2), (2, 1); CREATE TABLE tasks (id int PRIMARY KEY, state int, note text); INSERT INTO tasks VALUES (1, 1)
=> INSERT 0 1

-- In an inner join, a locked row that changed keeps its partner or is dropped.
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT t.state, s.id FROM tasks t JOIN states s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 0

-- In an outer join it keeps its partner, if the join does not read the column that changed.
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET note = 'new'; UPDATE states SET next = next + 2
=> UPDATE 2
b& SELECT t.note, s.next FROM tasks t LEFT JOIN states s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (new|2)

-- So it does with a lateral item.
UPDATE tasks SET state = 1, note = ''
=> UPDATE 1
BEGIN; UPDATE tasks SET note = 'new'
=> UPDATE 1
b& SELECT t.note, s.n FROM tasks t LEFT JOIN LATERAL (SELECT id + t.state AS n FROM states WHERE id = 1) s ON true FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (new|2)

-- Otherwise the statement runs again. Here that gives PostgreSQL's rows.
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
b& SELECT t.state, s.id FROM tasks t LEFT JOIN (SELECT id FROM states UNION ALL SELECT id + 2 FROM states) s ON s.id = t.state FOR UPDATE OF t
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|2)
