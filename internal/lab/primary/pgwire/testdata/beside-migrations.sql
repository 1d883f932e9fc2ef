-- A cascade that waits for a migration two levels down follows the keys that the migration leaves.
CREATE TABLE teams (id int PRIMARY KEY); CREATE TABLE projects (id int PRIMARY KEY, team int REFERENCES teams ON DELETE CASCADE)
=> CREATE TABLE
CREATE TABLE invoices (id int PRIMARY KEY, project int CONSTRAINT of_project REFERENCES projects ON DELETE CASCADE)
=> CREATE TABLE
INSERT INTO teams VALUES (1), (2), (3); INSERT INTO projects VALUES (1, 1), (2, 2), (3, 3); INSERT INTO invoices VALUES (1, 1), (2, 2)
=> INSERT 0 2
BEGIN; CREATE TABLE payments (invoice int REFERENCES invoices); INSERT INTO payments VALUES (1)
=> INSERT 0 1
b& DELETE FROM teams WHERE id = 1
COMMIT
=> COMMIT
b<
=> ERROR 23503
BEGIN; DROP TABLE payments; ALTER TABLE invoices DROP CONSTRAINT of_project; INSERT INTO invoices VALUES (3, 1)
=> INSERT 0 1
b& DELETE FROM teams WHERE id = 1
COMMIT
=> COMMIT
b<
=> DELETE 1
SELECT id FROM invoices ORDER BY id
=> SELECT 3 (1) (2) (3)
DELETE FROM invoices WHERE project = 1; ALTER TABLE invoices ADD FOREIGN KEY (project) REFERENCES projects ON DELETE SET NULL
=> ALTER TABLE
BEGIN; DROP TABLE invoices
=> DROP TABLE
b& DELETE FROM teams WHERE id = 2
COMMIT
=> COMMIT
b<
=> DELETE 1

-- A writer passes a queued migration where waiting would close a cycle.
CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE stock (id int PRIMARY KEY, n int)
=> CREATE TABLE
INSERT INTO orders VALUES (1, 0), (2, 0), (3, 0), (4, 0); INSERT INTO stock VALUES (1, 0)
=> INSERT 0 1
BEGIN; UPDATE orders SET n = 1 WHERE id = 1
=> UPDATE 1
b> BEGIN; UPDATE stock SET n = 1
=> UPDATE 1
c& ALTER TABLE orders ADD note text
b& UPDATE orders SET n = 1 WHERE id = 2; COMMIT
UPDATE stock SET n = n + 1 RETURNING n
=> UPDATE 1 (2)
b<
=> COMMIT
COMMIT
=> COMMIT
c<
=> ALTER TABLE

-- The delete of a parent waits for whoever removes its last child.
CREATE TABLE lines (id int PRIMARY KEY, of_order int REFERENCES orders); CREATE TABLE notes (of_order int REFERENCES orders ON DELETE RESTRICT)
=> CREATE TABLE
CREATE TABLE labels (id int PRIMARY KEY, of_order int REFERENCES orders DEFERRABLE INITIALLY DEFERRED)
=> CREATE TABLE
INSERT INTO lines VALUES (1, 1), (4, 4); INSERT INTO notes VALUES (2); INSERT INTO labels VALUES (1, 3)
=> INSERT 0 1
BEGIN; DELETE FROM lines WHERE id = 1; DELETE FROM notes; DELETE FROM labels
=> DELETE 1
b& DELETE FROM orders WHERE id = 1
c& DELETE FROM orders WHERE id = 2
d& DELETE FROM orders WHERE id = 3
COMMIT
=> COMMIT
b<
=> DELETE 1
c<
=> DELETE 1
d<
=> DELETE 1
BEGIN; DELETE FROM lines
=> DELETE 1
b& DELETE FROM orders WHERE id = 4
ROLLBACK
=> ROLLBACK
b<
=> ERROR 23503
