# A change of a column's type ended the node

**Found** by a tester of the engine. A `jsonb` column became `text` while a user who filtered on `meta->>'status'` was behind. The next write made the router panic.

**Cause.** The router runs ahead of a scope, which drops its routes only when it applies the migration. So an old formula met a value of the new type.

**Fix.** At a commit that reshapes a table, the router hands its routes with formulas back, as it does for a full inbox. The owner then reads the log in order. Two relatives went too: a partitioned table without leaves is reshaped by a new type, and an index with a formula does not outlive its columns' types.

**Cost.** One pass over those routes at each migration.

**Test.** `TestARouterAheadOfAnOwnerRunsNoOldFormulaOnAReshapedTable`.

**Not taken.** Merely evicting the routes relies on every owner replacing them. One that did not would miss changes in silence.
