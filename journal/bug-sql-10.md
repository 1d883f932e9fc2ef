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

**The other direction.** A tester (a model) generated queries that got rows where PostgreSQL gives `42501`. Most named a `WITH` query twice, or a `MATERIALIZED` one, from unread columns. PostgreSQL plans that with its `WITH` clause, so its denial now counts there. Of 6,400 generated queries, that denied 19 more, and none that PostgreSQL answers. Six are still answered, of the kinds that are open. Each query also ran on a second database with other hidden values, and gave the same rows or message.

**Leaks of a constant.** The binder expands a function or a view before it reports the denial, so a constant in one could show. Hand-written queries found three ways, and all are closed:

- `current_setting(api_key())` quoted the value in its refusal. A denial now takes the place of that refusal.
- `api_key()::int` in a function's body, or in a policy beside `USING (true)`, quoted it in `22P02`. A body's denial now comes first, and a denied policy's constants are left out with it.
- `SELECT api_key() || id FROM t GROUP BY 'guess' || id` gave `42501` for a right guess and `42803` for a wrong one. A value that is not granted now equals nothing that a query can write.

**Open.** `TestPrivilegeOnWhatPostgreSQLDrops` has the needless denials. `TestPrivilegeOnWhatOnlyPostgreSQLChecks` has three kinds that are answered without the part for which PostgreSQL denies them. Both are expected to fail. Each kind follows from a step of PostgreSQL's planner that Fanlight does not have:

- It checks every table in a subquery that a false filter keeps from being planned, even in unread columns.
- It runs a stable function to estimate a filter, and computes some values that nothing needs. Fanlight checks the privileges in a body when the call is computed.
- It may fold an immutable call in a policy before it comes to the policy that is `USING (true)`.

**Test.** `TestALiteralNullForgivesNoPrivilege`, `TestOutcomeTellsNothingOfAValueThatIsNotGranted`, `TestWithQueryThatIsPlannedAloneTakesItsPrivileges`, `guards.sql` in `TestAnswers`, and the case `postgres-open-policy-beside-private`.
