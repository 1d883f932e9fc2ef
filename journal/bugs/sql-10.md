# A public table gave 42501 for a policy that PostgreSQL drops

**Found by** a review of 5b3f869, by models.

**How it showed.** With `USING (true)` beside `USING (is_staff())`, a role that may not execute `is_staff` was denied. So was a query on a view with an unread column that calls it.

**Cause.** A missing privilege was noted for the whole statement while binding. PostgreSQL checks the finished plan.

**Fix.** Each permissive policy, and each column of a view, a subquery or a `WITH` query, is bound with a denial of its own. That counts only if the part is kept. Column privileges count where their table is named.

A function that the role may not execute is never expanded. Its call is bound to `42501`, with the declared type. So its denial can be forgiven in more places, and a slip can only raise that error:

- an unread aggregate, window function, or column of `*`, of a `UNION ALL` or of an inlined set function;
- the select list of a plain `EXISTS`;
- an operand of `AND`, `OR`, `CASE` or `COALESCE` that a constant rules out, and a strict call with a constant NULL.

**Cost.** None measured. A few queries that both sides denied, Fanlight for a call that PostgreSQL drops, now fall into the open kinds below.

**What failed.** An earlier fix forgave every privilege in those places, after it had expanded the part. A tester (a model) found three leaks, and it was undone:

- `generate_series(1, (SELECT n FROM vault)) + NULL` read any table. The dropped operand had already put its set function into the query.
- `too_high(level, NULL)` became NULL without `EXECUTE`, so a policy showed a hidden row. Strictness was read from the expanded body, and not from the function.
- `api_key()::int + NULL` quoted a revoked function's value in its error, since the dropped operand stayed among the query's constants.

A table or a view must be bound to give its part a type, and binding has effects outside the part. So its denial is not forgiven in those places.

**The other direction.** A tester (a model) generated queries that got rows where PostgreSQL gives `42501`. These now count as they do there:

- a `WITH` query that is `MATERIALIZED` or named twice;
- an immutable call on constants, in a policy that PostgreSQL folds before the one that is `USING (true)`, or in a side of a `UNION ALL` that it merges;
- a call that may raise an error and reads no row, in the select list of an `EXISTS` that is not plain;
- such a call in the keys of a window that nothing reads, also on a row if the window has no `PARTITION BY`. Where the window is read, it is now computed twice.
  For the rows of partitions that first raised errors in those that a condition such as `id + 1 = 2` rules out. It is now a [late check](unread-sort-key.md), which runs after such a condition;
- a table in an unread column of a subquery that is planned by itself, if the statement has a `WHERE` that a literal makes false. Denying it without that filter was the other option.
  It would deny each query on a sorted or grouped view with such a column, which PostgreSQL answers. A false `ON` does not count, since PostgreSQL answered there.

**Leaks of a constant.** The binder expands a view before it reports the denial, so a constant in one could show. Hand-written queries found three ways, and all are closed:

- `current_setting(…)` quoted the value in its refusal. A denial now takes the place of that refusal.
- A cast in a function's body, or in a policy beside `USING (true)`, quoted it in `22P02`. A body's denial now comes first, and a denied policy's constants are left out with it.
- `SELECT code || id FROM config, t GROUP BY 'guess' || id` gave `42501` for a right guess and `42803` for a wrong one. A value that is not granted now equals nothing that a query can write.

**The rule for the rest.** A part that the result does not need may be denied or not. A needless `42501` names its object, so it is a refusal with a remedy, and `TestNeedlessDenialNamesItsObject` holds it to that.
Before the last two fixes above, a generator that puts a denied call or table in a quarter of its operands gave 479 needless denials and 12 missed ones in 10,800 queries. It was not run again. No answer held a hidden value. Each kind follows from a step of PostgreSQL's planner that Fanlight does not have:

- It drops a table beside `OR true`, all below a false filter, and an argument that an inlined body does not read.
- It checks every table in a subquery that a false filter keeps from being planned, even in unread columns.
- It runs a stable function to estimate a filter, and computes some values that nothing needs, such as the keys of unread partitions. Fanlight checks the privileges in a body when the call is computed.

**Missed denials, counted again.** `TestNoQueryIsAnsweredThatPostgreSQLDenies` generates such queries. It found 238 in 30,000, of two kinds.

- Under a false filter, PostgreSQL also checks the tables of an unread column of a view, and of an unread `WITH` query. It takes `id = 1 AND id = 2` for false too.
  Those are now denied, and 20,000 queries without the second kind missed none. Cost: a few more needless denials, all beside a false filter.
- PostgreSQL runs a function whose value nothing needs, as in the list of a grouped `EXISTS` or to estimate a filter, and its body is denied.
  Denying every such call when it is bound would end `is_admin() AND peek()` for all other users, whom PostgreSQL answers. That is [known-27](known-27.md).

**Test.** `dropped.sql`, `guards.sql` and `unread.sql` in `TestAnswers`, `TestPrivilegeOnWhatNothingReads`, `TestALiteralNullForgivesNoPrivilege`, `TestOutcomeTellsNothingOfAValueThatIsNotGranted`, `TestWithQueryThatIsPlannedAloneTakesItsPrivileges`, and the case `postgres-open-policy-beside-private`.
