# The limit on computed values told of hidden rows

**How it showed.** `WHERE id = 2 AND CASE WHEN code > $1 THEN num_nulls(<19 long texts>) = 1 END` gave `54000` exactly when a hidden row's `code` was above the guess.

**Cause.** Any condition that could not fail went before the policy, and the meter's error for held bytes stuck even if the row was hidden.

**Fix.** One whitelist, `plan.Harmless`, says what may go before a policy, pass a barrier or be shared below a policy. A `LIKE` goes first only with a pattern of up to 256 bytes. The meter judges the bytes of excused work by themselves, so a query cannot hold nearly its limit and let a harmless comparison tip it over.

**Cost.** Other conditions, such as `@>`, now run after the policy, so its subqueries meet more rows. The cost tests pass unchanged.

**Test.** `TestOnlyHarmlessConditionsGoBeforePolicy`, `TestMeterJudgesExcusedValuesByThemselves`, and `TestUnseenRowsLeaveNoTrace`, which compares generated queries on two databases that differ only in rows that the user cannot see.
