# Two foreign directories vouched for each other

**How it showed.** A tester (a model) who tried to break the fixes found it. Two staging machines with the same secret joined the real cluster. The second kept its notes, and staging's `--setting` gave a user another tenant's row.

**Cause.** Any holder of the history that was in a node's saved roster counted as a tie. The first staging node was one, once it had a checkpoint.

**Fix.** A tie needs the history's *origin*, which its first reader writes into the lease. See [the design](../who-is-kin.md).

**Weighed.** Letting only nodes vouch that have dropped no notes. The first machine may as well come with an emptied disk.

**Test.** `TestTwoDisksOfAnotherClusterDoNotVouchForEachOther`.
