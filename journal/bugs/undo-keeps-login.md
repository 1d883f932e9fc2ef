# After two databases swapped names, undoing the setup left a login

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A restored copy took over its original's name, and the setup was undone in both. The nodes' role kept its login, with `BYPASSRLS` and `pg_read_all_data`.

**Cause.** The copy left the role to the original, and the original left it to the database of its name.

**Fix.** A database whose name the role has takes its login away, unless nodes use it elsewhere at that moment.

**Cost.** The renamed original needs another setup if its nodes were stopped then.

**Test.** `setup`'s `TestUndoAfterASwapOfNamesLeavesNoLogin`.
