# A query behind a false guard ran, and quoted hidden data

A tester of queries and functions found it. A definer's set function returned at once for a plain user, who still got `22P02` with a hidden value from its later `sum`.

**Cause.** "It is reached" was a filter on the query's rows. Only a scan tests such a filter before it runs.

**Fix.** `Compute.Guard` holds the condition, and `lower/guard.go` also takes as guards a join's conditions that read none of its rows. A scan gets the guard first in each probe, and so still streams. Anything else becomes the right side of a join. Conjuncts now stop at NULL before one that can fail. A view's or definer's condition that can fail on a withheld column waits for its join (`lower/postponed.go`). Cost: a scan behind a guard with a subquery has no gate.

**Test.** `unreached.sql` in `TestAnswers`, and `TestWhatIsWithheldDecidesNoRowsOrErrors`.

**What failed or is left.** I first let a caller's condition guard the branch of `forcing` that is there to fail, which lost three errors in `setfunctions.sql`. The generated test then found a subquery's failing guard ahead of the outer query's. Looking for guards also spent planning steps, which cost one query of `TestCosts` its cheapest plan. [Each finished plan is checked](../plan-audit.md) too.
