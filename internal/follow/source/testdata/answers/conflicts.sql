-- Two collations that conflict fail only where a comparison needs one.
CREATE EXTENSION citext
CREATE TABLE pairs (id int PRIMARY KEY, a citext COLLATE "C", b citext COLLATE "POSIX", n int, x text COLLATE "C", y text COLLATE "POSIX")
INSERT INTO pairs VALUES (1, 'ann', 'Ann', NULL, 'a', 'b')
? SELECT a = b, a <> b, a IN (b, 'bob'), a = ANY (ARRAY[b]), a IS DISTINCT FROM b, nullif(a, b) FROM pairs
? SELECT a < b FROM pairs
? SELECT a < ANY (ARRAY[b]) FROM pairs
? SELECT a = y FROM pairs
? SELECT a IN (y, y) FROM pairs
? SELECT (n, x) < (2, y), (n, 1 / (id - 1)) >= (2, 0) FROM pairs
? SELECT (id, x) < (2, y), (id, x) > (2, y) FROM pairs
? SELECT (id, x) < (1, y) FROM pairs
