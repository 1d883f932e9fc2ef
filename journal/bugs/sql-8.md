# The order of rows ranked a column that the user may not read

**How it showed.** With `GRANT SELECT (name)`, `SELECT name FROM t` came sorted by the unreadable key.

**Cause.** Ties were broken by the key, or by the whole stored row, whatever the user may read.

**Fix.** The binder marks the columns that the statement's role cannot read, directly or through a view or a function. In results, limits, window functions and aggregates, what the user can see of a row goes before the first such column.

**Cost.** Such rows come in another order than before. A query that limits or numbers them has one plan.

**Test.** `TestOrderRanksNoColumnThatTheUserMayNotRead`, `TestKeyThatAViewShowsStillBreaksTies`.
