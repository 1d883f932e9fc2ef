# The Go client waited for a position that a failover had lost

**How it showed.** By reading, after a tester (a model) had found the same in TypeScript: `WaitFor`, `Reach` and a query's `After` waited until the new primary's log passed the old number, which may take days.

**Cause.** A wait had a position and no history.

**Fix.** Once the client has left a history, a wait ends with `ErrLostPosition` (08007) if a heartbeat after both the call and that change is still short of it. A query that waits for such an `After` is asked again without.

**Cost.** None. A client that never saw the old history cannot tell, and still waits.

**Test.** `TestNothingWaitsForAPositionThatANewHistoryLacks`.
