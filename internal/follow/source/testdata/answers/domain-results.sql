-- A loop without rows sets its variable to NULL, which the domain checks though the column has it too.
CREATE DOMAIN known AS int CHECK (VALUE IS NOT NULL); CREATE TABLE marks (id int PRIMARY KEY, mark known, name text COLLATE "POSIX"); INSERT INTO marks VALUES (1, 1, 'a')
CREATE FUNCTION last_mark(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE v known := 0; BEGIN FOR v IN SELECT mark FROM marks WHERE id = n LOOP END LOOP; RETURN v; END $$
? SELECT last_mark(1)
? SELECT last_mark(2)
-- The arguments' collations conflict, and PostgreSQL may group by that of the result's domain.
CREATE DOMAIN code AS text COLLATE "C"; CREATE FUNCTION coded(a code, b text) RETURNS code LANGUAGE sql SET work_mem = '8MB' AS $$ SELECT 'a'::code $$
! arguments differ in collation ? SELECT count(*) FROM (SELECT coded(name::code, name) AS k FROM marks) s GROUP BY k
