-- Each archive here is the directory that `fanlight primary` of the release in its name left after
-- this script, which psql ran on a replication connection. In 5b3f869 its last statement ends the process.
CREATE DOMAIN price AS numeric(8,2);
CREATE TABLE quotes (id serial PRIMARY KEY, net numeric);
INSERT INTO quotes (net) VALUES (40), (99.996);
CREATE FUNCTION is_small(amount price) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT amount < 100';
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n';
CREATE_REPLICATION_SLOT kept LOGICAL pgoutput;
CHECKPOINT;
CREATE TABLE cities (id int PRIMARY KEY, city text);
INSERT INTO cities VALUES (1, 'Oslo');
CREATE VIEW places AS SELECT * FROM quotes JOIN cities USING (id);
CREATE TABLE notes (id int PRIMARY KEY, code int NOT NULL, body text);
INSERT INTO notes VALUES (1, 5, repeat('x', 9 * 1024 * 1024)), (2, 5, '');
\if :fatal
ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (code);
\endif
