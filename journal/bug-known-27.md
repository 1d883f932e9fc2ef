# A denied body gave no error where nothing needs its value

**Found by** [a generator of queries that lack a privilege](bug-sql-10.md).

**How it showed.** `EXISTS (SELECT max(peek()) FROM t GROUP BY id)` and `WHERE id > 0 OR n = peek()` gave rows, where PostgreSQL gives `42501` for the table that `peek` reads. No answer held a hidden value.

**Cause.** A body is checked when it is computed. PostgreSQL computes the aggregates of such an `EXISTS`, and runs a stable function to estimate a filter.

**Fix.** `bind/unneeded.go` does both, the second for the statement's own `WHERE` and `ON`. The first costs one more look at the subquery, if an aggregate takes a guard.

**Test.** `TestADeniedBodyFailsThoughNothingReadsItsValue`.

**Second fix.** Views, policies and the bodies of functions without parameters are estimated too, but only where PostgreSQL denies that object when it is read by itself.
The first draft took every `WHERE` and `ON` of a view. It mended two of nine sample queries, and denied five that PostgreSQL answers: an outer query's column is a constant to its planner, and it removes an unread outer join first.
The next draft denied a table whose other policy is `USING (true)`, and the one after that lost the error of an immutable call there, which `dropped.sql` caught.

**Cost.** Such a view or table is also denied where PostgreSQL drops it whole, as under `WHERE false` or in an unread outer join. Whoever reads it gets `42501` from both.

**Test.** `TestADeniedBodyFailsInTheEstimatesOfStoredText`.

**Open.** The estimates of a condition that also has a subquery or a volatile call, of a stored outer join's `ON`, and in a function with parameters. `TestADeniedBodyFailsInAnEstimateBesideASubquery` shows the first.
Whether PostgreSQL makes those depends on which joins its planner has removed by then, and on whether it plans for the parameters' values. A needless denial there is not the subscriber's to mend.
To deny every such call would end `SELECT helper(id) FROM docs` for a role that sees no row, which PostgreSQL answers.
