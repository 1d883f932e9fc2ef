# An open transaction's setting took a dead row's place

**Found by** a tester of the physical log and the fence, in 4 of 5 rounds.

**How it showed.** An old setting's dead row was vacuumed, and before the next tick a transaction set a role's `search_path` and stayed open. Later it committed, a row was written and deleted, and the path was reset. The subscriber got the row, which her policy hid.

**Cause.** The running transactions were noted only after the count of dead rows had risen. The uncommitted row replaced the cleared one, so it did not rise, and that transaction's end stirred nothing.

**Fix and tests** are those of [wal-rollback-hides-undone-setting](wal-rollback-hides-undone-setting.md). Without a witness, the transactions are also noted while dead rows stay after a release.
