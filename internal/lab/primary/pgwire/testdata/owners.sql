-- The expressions of a role's own table run as that role.
CREATE TABLE vault (pin int); INSERT INTO vault VALUES (4711); CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant
=> CREATE SCHEMA
SET ROLE tenant; CREATE TABLE own.t (n int); INSERT INTO own.t VALUES (1)
=> INSERT 0 1
CREATE FUNCTION own.peek(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT pin + $1 FROM public.vault'
=> CREATE FUNCTION
ALTER TABLE own.t ALTER n TYPE int USING own.peek(n)
=> ERROR 42501
ALTER TABLE own.t ALTER n TYPE int USING (SELECT pin FROM vault)
=> ERROR 0A000
ALTER TABLE own.t ADD m int DEFAULT own.peek(0)
=> ERROR 42501
ALTER TABLE own.t ADD CHECK (own.peek(n) > 5000)
=> ERROR 42501
ALTER TABLE own.t ADD CHECK (n > (SELECT 0))
=> ERROR 0A000
CREATE UNIQUE INDEX ON own.t (own.peek(n))
=> ERROR 42501
ALTER TABLE own.t ADD who text DEFAULT current_user; SELECT who FROM own.t
=> SELECT 1 (tenant)

-- A foreign key acts as the child's owner, whatever its policies.
CREATE TABLE own.p (id int PRIMARY KEY); INSERT INTO own.p VALUES (0), (1), (4711)
=> INSERT 0 3
CREATE TABLE own.d (p int REFERENCES own.p ON DELETE CASCADE); INSERT INTO own.d VALUES (1)
=> INSERT 0 1
ALTER TABLE own.d ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; DELETE FROM own.p WHERE id = 1
=> DELETE 1
CREATE TABLE own.c (p int REFERENCES own.p ON DELETE SET DEFAULT); INSERT INTO own.c VALUES (0); ALTER TABLE own.c ALTER p SET DEFAULT own.peek(0)
=> ALTER TABLE
RESET ROLE; SELECT count(*) FROM own.d
=> SELECT 1 (0)
DELETE FROM own.p WHERE id = 0
=> ERROR 42501

-- A sequence that the superuser adds is the owner's.
ALTER TABLE own.t ADD id serial; SET LOCAL ROLE tenant; INSERT INTO own.t DEFAULT VALUES RETURNING id
=> INSERT 0 1 (2)

-- Memberships, sequences and schemas.
CREATE ROLE admins; CREATE TABLE salaries (id int GENERATED ALWAYS AS IDENTITY); GRANT SELECT ON salaries TO admins; CREATE ROLE gate IN ROLE admins NOINHERIT
=> CREATE ROLE
CREATE SCHEMA closed; CREATE TABLE closed.t (id serial); CREATE TABLE tickets (n int DEFAULT nextval('closed.t_id_seq')); CREATE TABLE plans (id int)
=> CREATE TABLE
GRANT ALL ON closed.t, closed.t_id_seq, tickets, plans TO gate; GRANT INSERT ON salaries TO gate; GRANT CREATE ON SCHEMA public TO gate; SET ROLE gate
=> SET
SELECT * FROM salaries
=> ERROR 42501
SELECT nextval('salaries_id_seq')
=> ERROR 42501
INSERT INTO salaries DEFAULT VALUES
=> INSERT 0 1
TRUNCATE closed.t
=> ERROR 42501
SELECT setval('closed.t_id_seq', 5)
=> ERROR 42501
SELECT nextval('closed.t_id_seq')
=> ERROR 42501
INSERT INTO tickets DEFAULT VALUES RETURNING n
=> INSERT 0 1 (1)
CREATE VIEW opened AS SELECT * FROM closed.t
=> ERROR 42501

-- A snapshot does not keep a grant.
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM tickets
=> SELECT 1 (1)
b> REVOKE SELECT ON plans FROM gate
=> REVOKE
SELECT * FROM tickets
=> SELECT 1 (1)
SELECT * FROM plans
=> ERROR 42501
ROLLBACK
=> ROLLBACK

-- With row_security off, a policy is an error.
b> ALTER TABLE tickets ENABLE ROW LEVEL SECURITY
=> ALTER TABLE
SELECT * FROM tickets
=> SELECT 0
SET row_security = off
=> SET
SELECT * FROM tickets
=> ERROR 42501

-- An owner's grants on columns pass to the next owner.
RESET ROLE; CREATE TABLE passed (a int, n int GENERATED ALWAYS AS IDENTITY); GRANT SELECT (a) ON passed TO anon; ALTER TABLE passed OWNER TO anon; ALTER TABLE passed OWNER TO authenticated
=> ALTER TABLE
SET ROLE anon; SELECT a FROM passed
=> ERROR 42501
RESET ROLE; ALTER TABLE passed ALTER n DROP NOT NULL
=> ERROR 42601
