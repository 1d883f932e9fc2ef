# A loop mixed its rounds

A tester of queries and functions found it. It gave in, in, out, out.

**Cause.** The list of a round's rows could lead the join.

**Fix.** `callOrder`, as in [seeds-set-function-loses-order](seeds-set-function-loses-order.md).

**That was wider than we wrote.** We had admitted only equal rows of a table without a key. Comparing 24 shapes with PostgreSQL 18 showed the same for a loop over `VALUES`, a `UNION ALL` and a full join,
also where their rows differ. And a lateral subquery's rows mixed after a page, if two rows agreed in the columns that it reads.

**Second fix.** A loop numbers its rows where they have no key, among those that agree in all else that orders them. A lateral subquery takes turns by the keys of all tables before it, also of those inside a subquery.

**Not chosen.** Numbering a query's rows in the same way would make a page of `events, unnest(tags)` read all of a table without a key. SQL promises no order among those rows, and [the manual](../../docs/reference/sql.md#order) now says that they may share a turn.

**Cost.** Such a loop holds its rows in a window function. Neither change was timed.

**Test.** `turns.sql` in `TestAnswers`.
