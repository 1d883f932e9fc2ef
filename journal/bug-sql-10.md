# A public table gave 42501 for a policy that PostgreSQL drops

**Found by** a review of 5b3f869, by models.

**How it showed.** With `USING (true)` beside `USING (is_staff())`, a role that may not execute `is_staff` was denied. So was a query on a view with an unread column that calls it.

**Cause.** A missing privilege was noted for the whole statement while binding. PostgreSQL checks the finished plan.

**Fix.** Each permissive policy, and each column of a view, a subquery or a `WITH` query, is bound with a denial of its own. That counts only if the part is kept. A denied part is left out of the plan, so a slip here cannot run it. Column privileges count where their table is named.

**Cost.** None. An unread column of a `UNION ALL`, an unread aggregate and an operand beside `OR true` still need their privileges, where PostgreSQL may drop them.

**What failed.** Forgiving the denial of those too, of `CASE` and `COALESCE` arms, and of a strict call with a literal NULL matched PostgreSQL on about 90 queries. A tester (a model) then found three leaks, and it was undone:

- `generate_series(1, (SELECT n FROM vault)) + NULL` read any table. The dropped operand had already put its set function into the query.
- `too_high(level, NULL)` became NULL without `EXECUTE`, so a policy showed a hidden row. Strictness was read from the expanded body, and not from the function.
- `api_key()::int + NULL` quoted a revoked function's value in its error, since the dropped operand stayed among the query's constants.

Binding a part has effects outside its expression, and undoing them one by one is not safe. A fix must decide what is dropped before it binds.

**Open.** Those needless denials: `TestPrivilegeOnWhatPostgreSQLDrops` is expected to fail.

**Test.** `TestALiteralNullForgivesNoPrivilege`, `guards.sql` in `TestAnswers`, and the case `postgres-open-policy-beside-private`.
