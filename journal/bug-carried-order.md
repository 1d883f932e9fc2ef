# A subquery's order was lost in window functions and in UNION ALL

**How it showed.** `SELECT id, lag(id) OVER () FROM (SELECT * FROM t ORDER BY at DESC) x` gave the rows in the subquery's order, and `lag` in that of the key.
`(… ORDER BY at) UNION ALL (… ORDER BY at) LIMIT 3` gave each side in the order of its key, and so other rows than PostgreSQL. Found by a tester (a model) of everyday queries.

**Cause.** Only `row_number` took the carried order, and it did so before the query was known to be grouped. A set operation had no order.

**Fix.** Once a query is grouped or not, each window without `ORDER BY` takes the order in which its rows come. They all stay peers. `UNION ALL` sorts by the side and then by that side's keys, as `RETURN QUERY` did.
`DISTINCT` keeps no order. PostgreSQL's depends on whether it hashes.

**Cost.** Such a window or union also holds the sort keys. A float's `sum(x) OVER ()` on a sorted subquery rounds at each row, and so holds its rows under a `LIMIT`. Not measured.

**Test.** `carried.sql` in `TestAnswers`, and `TestShortCutsGiveThePlainAnswer`.
