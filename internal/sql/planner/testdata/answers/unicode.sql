-- Needs PostgreSQL 18.
? SELECT upper('éß' COLLATE pg_unicode_fast) AS a, upper('éß' COLLATE pg_c_utf8) AS b, upper('éß' COLLATE ucs_basic) AS c, 'a' < 'B' COLLATE pg_unicode_fast AS d
= a:text, b:text, c:text, d:boolean | ÉSS, Éß, éß, f
