# Everyday set functions read all their rows, and a guard still depended on the caller

**How it showed.** After the fixes for guards and barriers, `SELECT … FROM my_docs() WHERE id = $1` lost its probe, and `ORDER BY … LIMIT` its index, if the definer's body used `auth.uid()`. A PL/pgSQL function or a materialized `WITH` query with `title || '!'` or `jsonb_build_object` read its whole table. And the count that runs all guards was itself computed only once a row passed the caller's conditions, so a function answered with no rows where PostgreSQL fails.

**Cause.** Any call that is not marked infallible counted as a failure that a row may cause. The count was a condition like any other.

**Fix.** Calls that fail only on size are left out of that judgement, unless the caller of a definer's function may have chosen an operand, as with any column that is not a table's own. If all that can fail reads no row, the body is planned twice: open for a user for whom nothing fails, and sealed for the others. The count is a branch of its own, which no condition skips.

**Cost.** `explain` shows the scans of both plans. A body of over 2,000 nodes stays sealed. Arithmetic on a row can overflow, so it still makes a function read all its rows.

**What failed.** A join with the count, because the planner may put it last. Looking only at the operand itself, because an argument that came through `unnest` then let a caller tell a withheld value by the error.

**Test.** `TestEverydaySetFunctionKeepsTheCallersProbe`, `TestNoTableIsReadToFindAValueThatIsTooLarge`, `TestAValueThatIsTooLargeTellsNothingOfWithheldRows`, `TestBadClaimFailsAFunctionWhateverTheCallerAsks`, and `setfunctions.sql` in `TestAnswers`.
