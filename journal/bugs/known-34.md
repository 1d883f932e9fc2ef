# An insert of a cold row's key went unnoticed

**Found** by a reading of the journal. It takes another bug, which loses a delete.

**Cause.** A commit trusts that a new key is free, to spare a read of the disk. The save then replaced the old row, and left its index entries.

**Fix.** A save looks each new key up first. If one is taken it writes nothing, and the node treats its copy as diverged, as for a row in memory.

**Cost.** One sorted look-up for each insert into a large table, beside the log. The fault is noticed at the next checkpoint, and not at its commit.

**Test.** `TestAnInsertOfTheKeyOfAColdRowIsADivergence`.
