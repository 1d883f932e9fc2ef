# An undone setting was missed when an old grave was cleared

**How it showed.** A setting that came and went around a write hid nothing, if an old grave went at the same tick.

**Cause.** Small catalogs were watched by the number of their graves, which then stayed the same.

**Fix.** While there are graves, each round reads what keeps them: the slots and the old snapshots. When that changes, the graves are searched until they have gone, and one that stays raises the alarm. A new grave cannot go, since the slot has not passed it. Searching whenever there is any grave would repeat resets.

**Cost.** One more query in each round while a small catalog has graves. Commits can wait 100 ms for graves that are being cleared.

**Test.** `TestAClearedDeadRowHidesNoNewOne` and its neighbours in `fence/deadrows_test.go`.

Graves that stay are also scanned by a new session. A node whose password was replaced skips that, since it could not open its sessions again: `TestDeadRowsThatStayAfterThePasswordIsReplacedCostNoSession`.
