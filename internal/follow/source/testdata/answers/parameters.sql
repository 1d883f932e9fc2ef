-- What PostgreSQL prints for the parameters of a body in the standard's form.
CREATE TABLE member (org int, usr text, PRIMARY KEY (org, usr))
INSERT INTO member VALUES (1, 'ann'), (2, 'bob')
CREATE TABLE docs (id int PRIMARY KEY, org int)
INSERT INTO docs VALUES (1, 1), (2, 2)
CREATE FUNCTION member(org int) RETURNS bool STABLE RETURN EXISTS (SELECT FROM member WHERE org = $1 AND usr = auth.jwt() ->> 'sub')
ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON docs USING (member(org))
! both a parameter and a column ? SELECT id FROM docs
ALTER FUNCTION member RENAME TO is_member
? SELECT id FROM docs
CREATE FUNCTION m(org int) RETURNS bigint STABLE BEGIN ATOMIC SELECT count(*) FROM member m WHERE m.org = $1; END
! both a parameter and a column ? SELECT m(1)
CREATE FUNCTION member(wanted int) RETURNS bigint STABLE BEGIN ATOMIC SELECT count(*) FROM member WHERE org = wanted; END
? SELECT member(1)
CREATE FUNCTION member(org int, usr text) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM member WHERE member.org = $1'
? SELECT member(1, '')

CREATE FUNCTION price(OUT total int, tenant int, n int) STABLE RETURN $1 + $2 * 10
? SELECT price(1, 5), price(n => 1, tenant => 5)
CREATE FUNCTION middle(a int, OUT int, b int, c int) STABLE BEGIN ATOMIC SELECT $1 + $2 * 10 + $3 * 100 FROM member LIMIT 1; END
? SELECT middle(1, 2, 3)
CREATE FUNCTION both_ways(INOUT a int, b int, OUT c int) STABLE BEGIN ATOMIC SELECT a + b, a - b; END
? SELECT * FROM both_ways(5, 3)
CREATE FUNCTION same(OUT a int, a int, b int) STABLE RETURN $1 + $2 * 10
! names of their own ? SELECT same(1, 2)
CREATE FUNCTION whole(OUT m member, a int) STABLE BEGIN ATOMIC SELECT * FROM member WHERE org = $1; END
! OUT parameter of a row type ? SELECT * FROM whole(1)

CREATE FUNCTION twice(int) RETURNS TABLE (n int, quotes text) STABLE BEGIN ATOMIC SELECT $1 * 2 AS """n'", '""''""' FROM member; END
? SELECT * FROM twice(2)
CREATE FUNCTION mixed(int, b int) RETURNS int STABLE RETURN $1 * 10 + b
CREATE FUNCTION plain(int, int) RETURNS int STABLE RETURN $1 * 10 + $2
? SELECT mixed(1, 2), plain(1, 2)
CREATE FUNCTION pair(int, int) RETURNS TABLE (n int) STABLE BEGIN ATOMIC SELECT $1 - $2; END
! names of their own ? SELECT * FROM pair(1, 2)
