# The stand-in took damage to its last commit for a torn write

**Found by** a review (by a model) of [what an earlier fix had left](standin-10.md).

**How it showed.** Killed just after a commit, with one bit of that flipped, it started without the confirmed row.

**Cause.** Only a later write, or the slots file within half a second, said that a write had been synced.

**Fix.** After each sync of the log, and before those commits are confirmed, the position goes into the file `synced`, which is synced too. A log that ends before it is refused.
The slots file no longer holds that position. The mark names the system, whose number is in the slots file, so removing that file is still the way to give the commits up.

**Not chosen.** A mark without its own sync would cover a kill, and not a power cut. A mark in the log would take up positions.

**Cost.** A second sync for each batch of commits. A small synced write took 0.2 ms on the test machine's disk.

**Test.** `TestDamageToSyncedRecordsIsRefused`, "in the last commit, after a kill".
