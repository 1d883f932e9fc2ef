# One user's refused queries made others late

**How it showed.** With `--allowed-queries`, 2,000 unlisted queries of 64 kB left another user 2.8 s behind. Found by a tester of the gateway (a model).

**Cause.** Each was scanned on its reader's goroutine, outside any turn.

**Fix.** The list is asked in [a place](gate-compressed-requests-stall-node.md).

**Cost.** As there.

**Test.** `TestCostlyQueriesAreJudgedAFewAtATime`.
