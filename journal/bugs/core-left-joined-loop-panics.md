# A looping set function under `LEFT JOIN LATERAL` gave `XX000`

**Found by** a tester (a model) of the planner's fixes, as a lead. A tester of the core showed it, and also where a check of the loop was computed ahead for a constant NULL.

**How it showed.** `LEFT JOIN LATERAL (SELECT * FROM f(id) x ORDER BY x LIMIT 2)` failed for an outer row for which the function gave none.

**Cause.** A loop's rows are tuples. The subquery's order is carried over the join, so its key read a field of the tuple in a padded row, which is NULL.

**Fix.** A field of a NULL tuple is NULL. No cost.

**Test.** `TestAnOuterJoinPadsTheRowsOfALoop`.
