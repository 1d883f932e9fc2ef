# A locking join with a view was refused after a wait

**Found by** a tester (a model) of the fix of [known-41](known-41.md), which caused it.

**How it showed.** `jobs LEFT JOIN named … FOR UPDATE OF jobs` got `0A000` about a lateral subquery once it had waited for a writer of the join's column. `named` was a view with a computed column.

**Cause.** All that a side's computed columns read counted as impossible to compute again, also the side's own columns. Through the `ON`, so did the locked row's.

**Fix.** Only what a side reads from outside itself counts.

**Test.** The end of `waited-joins.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18.

The refusal has since gone altogether: such a statement [runs again](known-41.md#why-the-partners-went-again).
