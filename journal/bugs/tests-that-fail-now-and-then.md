# Tests that failed now and then

**Found** by full runs: three of five failed, each on another test. The last was `TestAnEditedPublicationGivesNoWrongAnswer` on PostgreSQL 15, with `tuple concurrently updated`.

**Cause.** The test undid its edit of a publication in the moment in which the node repaired it. PostgreSQL takes no lock for that statement, so one of the two fails.

**Fix.** The node [waits and gives way](repair-fails-edit.md), which narrows the window and cannot close it. So the test's undo, which could already lose to an earlier repair, may now lose to a simultaneous one.
Locking one of Fanlight's views in the test would have kept the node out, but also the orders that the test is there to try. By reading, no other test edits a publication while a running node has a repair to make.

**Two more races, found by reading.** Neither was seen to fail.

- A new standby takes logins before it gets the log, and only three tests waited for that. `pgtest` now does.
- A client shows a result before it calls back, so tests in `e2e/host` could count one result too few. Their `history` now waits. At first that made every upgrade test panic, since those have a view with no subscription, and only a sample of the tests had been run.

**Repeated runs,** on eight cores with about twice the jobs that they are meant for, found one failure, [a bug of the product](two-readers-of-one-socket.md).
The short tests of `e2e/host` and the new ones of `source` had about three runs on each of 15 and 18, the new tests of pages five, and the quickest new unit tests outside `sql` 80 to 100. That is too few to rule out a test on PostgreSQL that fails once in twenty.
The TypeScript client's tests also pass with `Math.random` held at either end, except the one that measures its spread.
