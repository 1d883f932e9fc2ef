# promises-5: a client that was held up showed old results before it said `stale`

**How it showed.** Stop `fanlight watch --json` with SIGSTOP, commit, and continue it after 5 s. In 11 of 20 pauses the old updates came first.

**Cause.** The bytes that had arrived won the race against the read's deadline, and were handed over with no look at the clock.

**Fix.** That of flaky-2: the clock is asked before each record.

**Cost.** Nothing.

**Test.** Those of flaky-2.
