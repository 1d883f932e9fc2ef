# `FILTER` did not guard an aggregate's argument

**How it showed.** `sum(total / items) FILTER (WHERE items > 0) OVER (…)` gave `22012`, as did a filtered aggregate over a subquery, and `first_value` for a row that it does not take.

**Cause.** A window's arguments, and an aggregate's subqueries, are computed ahead for every row.

**Fix.** An input that may fail is bound as `CASE WHEN filter THEN input END`. A window function keeps an argument's error as a value, and raises it only if it looks at that row.

**Cost.** The filter is computed once more for each such input.

**Test.** The cases `sql-filter-guards-window`, `sql-filter-guards-subquery` and `sql-first-value-other-rows`, and `guards.sql` in `TestAnswers`.
