# A write that a failover lost stayed on show if the history went on

**Found by** a tester of the clients (a model).

**How it showed.** With `synchronized_standby_slots`, a crash lost a commit that no node had seen. Its guessed row stayed, `mutate` and a query with `after` waited, and `mutate` resolved once other log had passed the position.

**Cause.** [The earlier fix](report-lost-write-stays-on-show.md) took only a new history for a sign of a failover. This failover keeps the history.

**Fix.** Both clients also doubt positions whenever they turn live again. A heartbeat from after the call that is short of the position then gives `08007`, and `after` is dropped.

**Cost.** A client that has been stale cannot wait for a future position.

**What is left.** If the new primary's log has passed the position by then, nothing tells that the write was lost. The wait resolves, and the result is the database's. A client that starts after the failover waits.

**Test.** `TestNothingWaitsForAPositionThatAnOutageLost`, and "an outage ends the waits…" in `clients/js/test/origin.test.ts`.
