-- A column must be grouped even where its value cannot matter.
? SELECT points > 1 OR true FROM tasks GROUP BY id > 1
= error 42803
? SELECT points > 1 OR true, count(*) FROM tasks
= error 42803
? SELECT count(*) FROM tasks GROUP BY stage HAVING points > 1 AND false
= error 42803
? SELECT count(*) FROM tasks GROUP BY stage ORDER BY CASE WHEN true THEN 1 ELSE points END
= error 42803
? SELECT coalesce(1, points) FROM tasks GROUP BY ROLLUP (id)
= error 42803
? SELECT points > 1 OR true FROM tasks GROUP BY 1
= ?column?:boolean | t
? SELECT points > 1 OR true AS k, NOT (points > 1 OR true) FROM tasks GROUP BY k
= k:boolean, ?column?:boolean | t, f
? SELECT points > 1 OR true FROM tasks GROUP BY points > 1 OR true
= ?column?:boolean | t
? SELECT pg_catalog.abs(points) > 1 OR true FROM tasks GROUP BY abs(points) > 1 OR true
= ?column?:boolean | t
? SELECT DISTINCT points > 1 OR true FROM tasks GROUP BY id
= ?column?:boolean | t
? SELECT DISTINCT points > 1 OR true FROM tasks GROUP BY ROLLUP (points)
= ?column?:boolean | t
? SELECT sum(points) > 1 OR true, bool_and(points > 1 OR true) FILTER (WHERE id > 1 OR true) FROM tasks WHERE cost > 1 OR true
= ?column?:boolean, bool_and:boolean | t, t
? SELECT DISTINCT id > 1 OR true FROM tasks t JOIN projects p USING (id) GROUP BY t.id
= ?column?:boolean
? SELECT DISTINCT t.id > 1 OR true FROM tasks t JOIN projects p USING (id) GROUP BY id
= ?column?:boolean
? SELECT *, n > 1 OR true FROM (SELECT id + 1 AS n FROM tasks WHERE id = 1) x GROUP BY 1
= n:bigint, ?column?:boolean | 2, t
? SELECT DISTINCT (SELECT t.points > 1 OR count(*) > 0 OR true FROM projects) FROM tasks t
= ?column?:boolean | t
