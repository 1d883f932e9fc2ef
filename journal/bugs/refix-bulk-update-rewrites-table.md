# An update of 40,000 rows rewrote a table of 1.5 million

**Found** by a tester of the fixes, before any release. Bystanders waited 9 to 17 s in place of 0.3.

**Cause.** [A rewrite](known-43.md) began at half of `--max-tables-mib`, whatever the table's size and the node's memory.

**Fix.** It begins there only for a commit that is about as large as its table. Any other must pass the node's bound on replaced rows. The applier also waits for a save only past that bound.

**Cost.** A commit near that bound shortens the history more.

**Test.** `TestOnlyALargePartOfATableOrAShortageHasItRewritten`.
