# A sort key that nothing reads raised no error

**Found by** a tester (a model) that compared answers with PostgreSQL 18.

**How it showed.** `SELECT count(*) FROM (SELECT id FROM t ORDER BY 1/(id-3)) x` counted the rows, where PostgreSQL gives `22012`. Subscriptions and the stand-in shared this.
So did such a subquery or `WITH` query under another `ORDER BY`, `DISTINCT`, `UNION` or `IN`, and a scalar subquery. The key does fail where its order carries over, or under its own `LIMIT` or `OFFSET`.
PostgreSQL's answer depends on its plan: it raises nothing under `EXISTS`, for a row that it removes by a condition pushed into the subquery, or if a join never runs the subquery.

**Cause.** An order that decides nothing was dropped with its keys. Only a key that may test the user's rights was computed anyway.

**What failed.** `checked` computed every key that may fail, as it does those guards. That gave the error in `FROM`, `WITH` and `UNION`, but not under `IN`, in a scalar subquery or for rows that a join leaves out.
It also ran ahead of the outer query's conditions that can fail. So `WHERE id + 1 <> 4` got `22012` where PostgreSQL gives rows, and a query with `at > now() - interval '1 day'` on a view with
`ORDER BY up - down` lost its probe and read the whole table. Both are worse than the missing error, so the change was left out.

**Fix.** The keys become a *late check* (`logical.Lastly`). That is a condition with no barrier, which the join applies after all others, also those from around it. So `WHERE id + 1 <> 4` gives rows, and the time probe stays.
Subqueries under `IN` and scalar ones get it too, also for a guard.

Unless it is a guard, the check is left out where it would cost more than it is worth:

- under a `LIMIT`, and where a group or its limit is moved into a join, since those rewrites need a join without it;
- in a function or a policy, where a body that may fail is sealed and loses its probes;
- in a view inside another, where it could fail on a row that the outer one hides.

There the result does not need the key, and PostgreSQL's error depends on its plan too.

**Cost.** The key is computed once more for each row, and a total over such a subquery is not shared under a policy. No time was measured.

**Tests.** `unread.sql` in `TestAnswers`, and `TestUnreadSortKeyCostsNoProbe`.
