# `CASE` and other fences did not guard

**How it showed.** `CASE WHEN kind = 'number' THEN number = claim::int ELSE … END` failed with no row of that kind. Conditions failed on rows that a `MATERIALIZED` query, a PL/pgSQL set function or an `EXCEPT` leaves out. So did the default of `lag` where it was not needed, and a late date beside a timestamp.

**Cause.** A branch's value became a probe's key, which is computed before any row. The three fences were merged into the query around them.

**Fix.** If a branch follows a condition on the row, and its key or a value that its subquery takes fails, all rows are read, and those that reach the branch raise the error. Such a `CASE` is no longer turned into an `OR`. The fences have barriers.

**Cost.** A user whose value fails reads the whole table.

**Test.** The case `sql-case-guards-a-key`, and the guards in `TestEdgesAgainstPostgreSQL`.
