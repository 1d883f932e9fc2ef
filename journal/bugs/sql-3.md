# A guard in a column that nothing reads was skipped

**How it showed.** `PERFORM bool_and(must(x)) FROM unnest(ids) x`, at the start of a policy's helper or a definer's function, raised nothing, and forbidden rows were sent. The same held behind a window function, a `UNION`, `VALUES`, an outer join or an `ORDER BY`.

**Cause.** The binder asked whether a column's expression may fail. For those it is a bare variable, and lowering drops what nothing needs.

**Fix.** Each such variable notes the risk of what defines it, and `riskOf` looks through it. Sort keys count too. A function that PostgreSQL does not inline, or a materialized `WITH` query, computes each column that may fail for all its rows. That check stands above a barrier: in the same filter it ran ahead of the body's subqueries, and quoted rows that those leave out.

**Cost.** If such a column may fail by its row, as `points * 2` may, the function's rows are all read once more, also under a `LIMIT` or a narrow condition. The time was not measured.

**Test.** `guards.sql` in `TestAnswers`, and the cases `postgres-guard-in-unread-column` and `postgres-guard-in-unread-aggregate`.
