# `check` passed a query that fails for everyone

**Found by** a tester (a model) of the operator's tools.

**How it showed.** `check` called `SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM t` supported, though `explain` and every node give `22012`.

**Cause.** A plan holds a failing constant as a check that runs when a subscription starts, and `check` only planned.

**Fix.** `check` gives the error of such a check, for queries and for policies. One that reads a parameter is left to the subscription.

**Test.** `TestAConstantThatFailsForEveryoneIsRefused`.

**Not covered.** The tester then saw it pass `LIMIT -1`, and a constant that breaks its domain's check. As in PostgreSQL, those are not folded and fail only when the query runs.
