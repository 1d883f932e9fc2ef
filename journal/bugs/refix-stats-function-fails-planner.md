# A function of a list over a subquery without `FROM` failed the planner

**Found by** a tester (a model) of [the fix for computed secrets](query-set-function-order-ranks-hidden-value.md), which caused it.

**How it showed.** `json_agg(t)::jsonb` over `(SELECT (SELECT count(*) …) n) t` in a view got `XX000`.

**Cause.** `restate` noted a value of rows that have no column, and rows are told apart by their first.

**Fix.** Such rows have no ties to break, so nothing is noted.

**Test.** `TestAFunctionOfAListOfRowsWithoutColumnsIsPlanned`.
