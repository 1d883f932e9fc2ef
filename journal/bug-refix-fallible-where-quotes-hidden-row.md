# A join's key quoted a hidden row if the hiding `WHERE` could fail too

**Found by** a tester (a model) of [the fix for join keys](bug-refix-cast-in-join-key-quotes-hidden-row.md).

**How it showed.** A view of `docs JOIN kinds ON kinds.id = val::int WHERE is_member(org_text::int)` gave `22P02` for another tenant's row.

**Cause.** Both conditions waited for the join, and were then applied as written. One with a subquery or the time drops no row while it waits.

**Fix.** Those now go first (`droppingFirst`). The others have dropped their rows by then, so it costs nothing.

**Test.** `TestAViewsJoinKeyOrFunctionFailsOnNoHiddenRow`, and one more way of hiding in `TestNoPlanFailsOnARowThatAViewHides`.

**Open.** An `ON` that itself holds a subquery or a `RAISE` keeps its written place, before such a `WHERE`. [The check of plans](plan-audit.md) knows only the written order, so it did not see this.
`TestASubqueryInAJoinWaitsForAWhereThatCanFail` shows it. To try: put the conditions on one table first, as PostgreSQL does. That must not move a cast ahead of a join that hides by a subquery.
