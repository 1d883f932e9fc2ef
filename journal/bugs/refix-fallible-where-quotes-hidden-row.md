# A join's key quoted a hidden row if the hiding `WHERE` could fail too

**Found by** a tester (a model) of [the fix for join keys](refix-cast-in-join-key-quotes-hidden-row.md).

**How it showed.** A view of `docs JOIN kinds ON kinds.id = val::int WHERE is_member(org_text::int)` gave `22P02` for another tenant's row.

**Cause.** Both conditions waited for the join, and were then applied as written. One with a subquery or the time drops no row while it waits.

**Fix.** Those now go first (`droppingFirst`). The others have dropped their rows by then, so it costs nothing.

**Test.** `TestAViewsJoinKeyOrFunctionFailsOnNoHiddenRow`, and one more way of hiding in `TestNoPlanFailsOnARowThatAViewHides`.

**What that left.** An `ON` that itself held a subquery or a `RAISE` kept its written place, before such a `WHERE`. [The check of plans](../plan-audit.md) knows only the written order, so it did not see this.

**Second fix.** No order is right, since either may hide the row from the other. So in a join each such subquery first gets a trial, which drops the rows that it rules out and keeps those on which it fails.
Only then are they all applied. A trial passes a `RAISE` only if that needs another table, so a guard still fails whatever the rows behind it hold.
Putting the conditions on one table first, as PostgreSQL does, would have moved a cast ahead of an `ON` that hides by a subquery.

**What failed.** The first version tried only the conditions that were due. A lateral `generate_series(1, val::int)` with an `ON` then still ran before the `WHERE`.

**Cost.** Such a subquery is computed three times for a row. That takes two conditions that can fail on withheld values in one join.

**Test.** `TestASubqueryInAJoinWaitsForAWhereThatCanFail`, and two more casts in `TestNoPlanFailsOnARowThatAViewHides`.
