# A public table gave 42501 for a policy that PostgreSQL drops

**How it showed.** With `USING (true)` beside `USING (is_staff())`, a role that may not execute `is_staff` was denied. So was a query on a view with an unread column that calls it, and one with `true OR is_staff()`.

**Cause.** A missing privilege was noted for the whole statement while binding. PostgreSQL checks the finished plan.

**Fix.** Each part that PostgreSQL may drop is bound with a denial of its own, which counts only if the part is kept:

- a permissive policy;
- a column of a view, a subquery, a `WITH` query, `EXISTS` or a `UNION ALL` that converts no type, with its aggregates and window functions;
- an arm of `AND`, `OR`, `CASE` or `COALESCE` that a literal rules out, and a strict call with a literal NULL.

A denied part is left out of the plan, so a slip here cannot run it. Column privileges count where their table is named.

**Cost.** A denied subquery beside `AND false` is refused with `0A000`, and so is a denial inside `IN` or `BETWEEN` with literals on both sides. PostgreSQL denies those or not by how it rewrites them. A parameter rules out no arm, as in PostgreSQL's generic plan.

**Test.** `dropped.sql` and `guards.sql` in `TestAnswers`, `TestADenialThatLiteralsMayDropIsRefused`, and the case `postgres-open-policy-beside-private`.
