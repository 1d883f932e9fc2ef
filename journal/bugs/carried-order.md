# A subquery's order was lost in window functions and in UNION ALL

**How it showed.** `SELECT id, lag(id) OVER () FROM (SELECT * FROM t ORDER BY at DESC) x` gave the rows in the subquery's order, and `lag` in that of the key.
`(… ORDER BY at) UNION ALL (… ORDER BY at) LIMIT 3` gave each side in the order of its key, and so other rows than PostgreSQL. Found by a tester (a model) of everyday queries.

**Cause.** Only `row_number` took the carried order, and it did so before the query was known to be grouped. A set operation had no order.

**Fix.** Once a query is grouped or not, each window without `ORDER BY` takes the order in which its rows come. They all stay peers. `UNION ALL` sorts by the side and then by that side's keys, as `RETURN QUERY` did.
`DISTINCT` keeps no order. PostgreSQL's depends on whether it hashes.

**Cost.** Such a window or union also holds the sort keys. Not measured.

**What the first fix broke.** A tester (a model) found two refusals. A page of a sorted view with `count(*) OVER ()` and `row_number() OVER ()`, or with a float's total, held all rows, and got `54000` at 1.2 million.
So totals have a window of their own, and a float's is rounded once, as over a table. A `UNION ALL` of 75 sorted parts got `54001`, since each key of each part had a column. Now the parts share them.

**Test.** `carried.sql` in `TestAnswers`, `shapes.txt` in `TestPlans`, `TestLargeQueries` and `TestShortCutsGiveThePlainAnswer`.
