# A test of restores hung once

**Found** by CI, on work that it then refused: `TestABackupIsRestoredOverTheLiveDatabase` had a stack through `Lookout.lend`.

**Cause.** Not proved. That work had a check in the fence's `readShares`, which was once seen to panic during `pg_restore --clean`.
This tree has no such function, and the fence has no check that runs only with `invariants`.

**Fix.** None here. The test passed in one run of `e2e/host` with this round's fence. Whoever brings `readShares` back must explain the panic first.
