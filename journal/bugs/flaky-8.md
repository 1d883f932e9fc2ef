# flaky-8: the checker's rule for stale marks depended on the scheduler

**How it showed.** It blamed a `watch` process that was not running, and passed a client that marked after 2.4 s.

**Cause.** It allowed 2.5 s by the wall clock, less the stalls of one goroutine of its own.

**Fix.** Two rules that hold at exactly 2 s: an unmarked event lacks no commit that was confirmed 2 s before the client was last seen to run, and an unmarked client sets no later read deadline. A second model found that this missed a client that waits anywhere but in a read, and `watch`. So the client's timers are tested on a fake clock, for five failures of its node times five behaviours of the others, each at once and 1 ms before the mark is due, and `watch` has a test of its own.

**Cost.** Nothing.

**Test.** `checker`'s `TestPlantedFaultsAreFound`, `client`'s `TestTheMarkComesAQuarterSecondEarly`, and `watch`'s `TestASlowReaderGetsTheMarkBeforeALateStep`.
