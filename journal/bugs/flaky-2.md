# flaky-2: the clients handed over late steps with no mark

**How it showed.** Read `fanlight watch --json` at five lines a second, and make 50 commits at once: 25 steps came over 2 s late before `stale`. A process that woke from a stall did the same, which is promises-5.

**Cause.** Staleness was marked only before the socket was read, and one read can hold dozens of steps.

**Fix.** Both clients look at the clock before each step and progress record.

**Cost.** A reading of the clock for each record.

**Test.** `client`'s `TestAStepBehindASlowOneInItsBatchIsStale`, `watch`'s `TestASlowReaderGetsTheMarkBeforeALateStep`, and "a step that comes before a late timer is announced as stale" in TypeScript.
