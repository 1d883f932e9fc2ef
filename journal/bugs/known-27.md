# A denied body gave no error where nothing needs its value

**Found by** [a generator of queries that lack a privilege](sql-10.md).

**How it showed.** `EXISTS (SELECT max(peek()) FROM t GROUP BY id)` and `WHERE id > 0 OR n = peek()` gave rows, where PostgreSQL gives `42501` for the table that `peek` reads. No answer held a hidden value.

**Cause.** A body is checked when it is computed. PostgreSQL computes the aggregates of such an `EXISTS`, and runs a stable function to estimate a filter.

**Fix.** `bind/unneeded.go` does both, the second for the statement's own `WHERE` and `ON`. The first costs one more look at the subquery, if an aggregate takes a guard.

**Test.** `TestADeniedBodyFailsThoughNothingReadsItsValue`.

**What remains.** The estimates in views, policies and bodies, and in a condition that also has a subquery or a volatile call.
Whether PostgreSQL estimates those depends on which joins and subqueries its planner has removed by then, and a needless denial there is not the subscriber's to mend.
To deny every such call would end `SELECT helper(id) FROM docs` for a role that sees no row, which PostgreSQL answers.

**What failed.** We built the estimates for views, policies and bodies, and took them back. The first draft denied five of nine sample queries that PostgreSQL answers.
The last left out an outer query's columns, stored outer joins, functions with parameters and a policy beside `USING (true)`, and so denied only objects that PostgreSQL denies when they are read by themselves.
It still denied one that PostgreSQL drops whole, as under `WHERE false` or in an unread outer join, which a tester (a model) showed too. That fails a query that works, where the bug only answers one that should fail.
A sound fix needs PostgreSQL's removal of joins. `TestADeniedBodyFailsNoViewOrTableThatIsDropped` holds those queries.

**Closed once, by a sentence in the manual.** The result does not need the value, so [the fourth assumption](../../docs/reference/guarantees.md#assumptions-and-exceptions) covers it, and now names it. PostgreSQL 18 itself answers once the call is written as `(SELECT peek())`.
`TestADeniedBodyThatOnlyAnEstimateNeedsLeavesTheRowsRight` wants those rows.

**Open again.** Another developer (a model) checked the argument, and it holds. One way was not weighed above: to refuse with `0A000` wherever the estimate may be made. That never gives rows in place of an error.
But it ends the queries that PostgreSQL answers, to mend ones that no application can rely on, since PostgreSQL fails them for every row set. The same test now also expects the missing error.
