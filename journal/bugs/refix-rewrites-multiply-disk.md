# Each rewrite left a copy of its table on the disk

**Found** by a tester of the fixes, before any release. Eight updates took a checkpoint from 55 to 700 MiB.

**Cause.** Old copies stayed for twice `--history`, and nothing counted them.

**Fix.** Those updates [no longer rewrite](refix-bulk-update-rewrites-table.md). A rewrite counts for half of the history's bound, and a gone table's rows go as soon as its readers have.

**Cost.** Two rewrites within `--history` shorten it, so [a needless one is avoided](core-history-cut-at-small-load.md).

**Test.** `TestRewritesInARowLeaveFewCopiesOnDisk`.
