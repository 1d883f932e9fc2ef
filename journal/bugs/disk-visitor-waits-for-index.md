# One visitor's wait for an index held up others

**Found** by a tester of large tables. Three who read another table waited 6 s for a commit.

**Cause.** A visitor's cost to a shared scope left waits out.

**Fix.** Work among strangers is a `guest`: it allows no long wait, and gives no verdict on memory. It gives up at once for an index, and after 100 or 250 ms of other waits, at a start, a commit, a migration or a join. The visitor then waits in its own group.

**Cost.** Its windows are computed once more.

**Test.** `TestAVisitorThatWaitsForTheDiskHoldsUpNoStranger`, `TestNeitherAGuestNorAbandonedWorkWaitsForAnIndex`.

**Left.** A window that is changing to a better plan cannot be abandoned. That plan has just run without a long wait.
