# On the stand-in, a volatile function missed its statement's rows

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A default that called `max(n) + 1` stored 1, 1, 1 for three rows of one `INSERT`, where PostgreSQL stores 1, 2, 3. Checks and policies that call such a function passed rows that PostgreSQL refuses.

**Cause.** Every scan read the tables as they were when the statement began.

**Fix.** A scan within a volatile function, of a table that the statement writes, sees the writes so far, and the call runs as often as `random()` would in its place. Such a statement writes each row before it computes the next.

**What failed.** The first fix ran the call wherever its value was read. A tester (a model) found that one in a `WITH` query then stored 1, 2, 3 where PostgreSQL stores 1, 1, 1.
Another found the same under a correlated subquery or an outer join, and that a volatile column was computed before `ORDER BY`, also for `nextval`. Both are fixed.
A third found that those fixes missed a `WITH` query under a subquery, a union or a nested `INSERT`, a locking clause, a limit above a sorted subquery and the rows that `OFFSET` skips,
and that they moved a subquery behind the sort. Those are fixed too.

**Cost.** Those statements use one core, and the forms that are refused around `random()` are refused around such a call. Other sessions' commits are the subject of [standin-reruns](standin-reruns.md).

**Test.** `volatile.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL.
