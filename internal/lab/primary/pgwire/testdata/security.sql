CREATE TABLE notes (id serial PRIMARY KEY, author text NOT NULL, body text, secret text)
=> CREATE TABLE
INSERT INTO notes (author, body) VALUES ('ann', 'a'), ('bob', 'b')
=> INSERT 0 2
ALTER TABLE notes ENABLE ROW LEVEL SECURITY
=> ALTER TABLE
CREATE POLICY own ON notes TO authenticated USING (author = auth.jwt() ->> 'sub')
=> CREATE POLICY
CREATE POLICY broken ON notes USING (nothing = 1)
=> ERROR 42703
b> SET ROLE authenticated; SELECT set_config('request.jwt.claims', '{"sub": "ann"}', false)
=> SELECT 1 ({"sub": "ann"})
b> SELECT id FROM notes
=> ERROR 42501
GRANT SELECT (id, author, body), INSERT, UPDATE (body, author), DELETE ON notes TO authenticated
=> GRANT
b> SELECT id, body FROM notes
=> SELECT 1 (1|a)
b> SELECT * FROM notes
=> ERROR 42501
b> INSERT INTO notes (author) VALUES ('ann')
=> ERROR 42501
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO authenticated
=> GRANT
b> INSERT INTO notes (id, author) VALUES (10, 'ann') RETURNING id
=> INSERT 0 1 (10)
b> INSERT INTO notes (author) VALUES ('bob')
=> ERROR 42501
b> UPDATE notes SET body = 'mine'
=> UPDATE 2
b> UPDATE notes SET author = 'bob' WHERE id = 1
=> ERROR 42501
b> UPDATE notes SET secret = 'x'
=> ERROR 42501
b> INSERT INTO notes (id, author) VALUES (2, 'ann') ON CONFLICT (id) DO UPDATE SET body = 'taken'
=> ERROR 42501
b> DELETE FROM notes WHERE id IN (2, 10)
=> DELETE 1
b> TRUNCATE notes
=> ERROR 42501
b> DROP TABLE notes
=> ERROR 42501
b> DROP POLICY own ON notes
=> ERROR 42501
b> CREATE TABLE mine (id int)
=> ERROR 42501
b> CREATE ROLE mallory
=> ERROR 42501
b> GRANT anon TO authenticated
=> ERROR 42501
b> SELECT * FROM pg_authid
=> ERROR 42501
SELECT id, author, body FROM notes ORDER BY id
=> SELECT 2 (1|ann|mine) (2|bob|b)

-- A row that is handed over while an update waits for it is out of reach.
BEGIN; UPDATE notes SET author = 'bob' WHERE id = 1
=> UPDATE 1
b& UPDATE notes SET body = 'late'
COMMIT
=> COMMIT
b<
=> UPDATE 0
REVOKE SELECT ON notes FROM authenticated
=> REVOKE
b> SELECT id FROM notes
=> ERROR 42501

-- Roles.
CREATE ROLE readers; GRANT readers TO authenticated; GRANT SELECT ON notes TO readers; CREATE POLICY everything ON notes FOR SELECT TO readers USING (true)
=> CREATE POLICY
b> SELECT count(*) FROM notes
=> SELECT 1 (2)
GRANT authenticated TO readers
=> ERROR 0LP01
DROP ROLE readers
=> ERROR 2BP01
ALTER TABLE notes DROP COLUMN author
=> ERROR 2BP01
ALTER TABLE notes RENAME author TO writer; REVOKE readers FROM authenticated; GRANT SELECT ON notes TO PUBLIC
=> GRANT
b> BEGIN; SET LOCAL request.jwt.claims = '{"sub": "bob"}'; SELECT count(*) FROM notes
=> SELECT 1 (2)
b> COMMIT; SELECT count(*) FROM notes
=> SELECT 1 (0)
ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO authenticated; CREATE TABLE later (id int)
=> CREATE TABLE
b> SELECT * FROM later
=> SELECT 0
ALTER TABLE notes OWNER TO authenticated
=> ALTER TABLE
b> SELECT count(*) FROM notes
=> SELECT 1 (2)
b> ALTER TABLE notes FORCE ROW LEVEL SECURITY; SELECT count(*) FROM notes
=> SELECT 1 (0)
DROP TABLE notes; DROP ROLE readers
=> DROP ROLE
