# flaky-10: smaller faults of the suite

**How it showed.** PostgreSQL servers outlived a test that was killed. Two tests could pick one port. No real process checked invariants. A test skipped in CI for want of git's history. CI ran only PostgreSQL 18.

**Cause.** Each was an omission in the harness.

**Fix.** Servers get SIGQUIT when their test dies. `testkit.FreePort` holds the UDP port of the same number until the test ends. `e2e/faults` and `e2e/host` build their processes with `invariants`. `testkit.Lacks` fails in CI. CI runs `source`, `e2e/host` and the test of access on PostgreSQL 15 too. `e2e` itself still builds the command as users do, because it measures memory and time.

**Cost.** Some minutes of CI.

**Test.** These are the tests' own tools, and have no test but their use.
