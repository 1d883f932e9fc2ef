# A sort key that nothing reads raises no error

**Found by** a tester (a model) that compared answers with PostgreSQL 18.

**How it shows.** `SELECT count(*) FROM (SELECT id FROM t ORDER BY 1/(id-3)) x` counts the rows, where PostgreSQL gives `22012`. Subscriptions and the stand-in share this.
So do such a subquery or `WITH` query under another `ORDER BY`, `DISTINCT`, `UNION` or `IN`, and a scalar subquery. The key does fail where its order carries over, or under its own `LIMIT` or `OFFSET`.
PostgreSQL's answer depends on its plan: it raises nothing under `EXISTS`, for a row that it removes by a condition pushed into the subquery, or if a join never runs the subquery.

**Cause.** An order that decides nothing is dropped with its keys. Only a key that may test the user's rights is computed anyway.

**What was tried.** `checked` computed every key that may fail, as it does those guards. That gave the error in `FROM`, `WITH` and `UNION`, but not under `IN`, in a scalar subquery or for rows that a join leaves out.
It also ran ahead of the outer query's conditions that can fail. So `WHERE id + 1 <> 4` got `22012` where PostgreSQL gives rows, and a query with `at > now() - interval '1 day'` on a view with
`ORDER BY up - down` lost its probe and read the whole table. Both are worse than the missing error, so the change was left out.

**Test.** `TestASortKeyThatNothingReadsFails` is expected to fail.
