# Opening everyone's windows again

Topic: Tables and windows

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

**Problem.** After a changed policy, 300 users who each join 20,000 rows got next to nothing for 37 s. The node's spare core was busy throughout, and 57% of it went to contests between plans.

**Cause.** All rebuilds began at once and shared that core in slices. So none ended until nearly all did. And a contest is shortened only by those that have ended, so each ran the whole of it.

| option | verdict |
|---|---|
| Carry the old window's winning plan over | A new policy can make another the best. It also leaves the sharing. Not built. |
| Make a rebuild wait once it has proved costly | It would wait with half a window in memory, and perhaps a summary that others need. Not built. |
| Keep the old window through the doubt, in case the plan is the same | It does nothing for a changed policy. Not built. |
| **A window that took 10 ms to open waits for a place before it starts** | Chosen. There is one more place than spare cores, and each is kept for at most a second. Cheap windows go at once. |

With 120 such users on one node of two cores, in two runs each, in opposite orders:

| | half are back | all are back |
|---|---|---|
| b3c56ee2 | 19 and 28 s | 39 s, and over 45 s |
| with places | 10 and 11 s | 17 and 22 s |

What is left is the cost of opening, 150 ms a user, on three quarters of the cores, rounded down. Their first sign-in took 31 to 33 s in both builds. It has the same flaw, but no earlier cost to go by.

**Test.** `TestACostlyWindowWaitsForAPlaceToBeOpenedAgain`.

## A dropped column

The worst of the [everyday events](database-events.md#at-half-load) was dropping a column that nobody reads. It reset nobody, but had every window on its table computed again.

| option | verdict |
|---|---|
| The store keeps giving the old values | They must leave the disk, and new rows have none. Not built. |
| Windows ignore the difference | A tap that moves to another source then takes back other bytes than it gave. Tried: the test panics. |
| **Shared sources blank the column in the rows that they hold** | Chosen, in `window/loss.go`. It reads no table, unless the same commit changes that source too. |

A window is still opened again if its plan reads the column, if its source is sorted by it, or if its table has no key. The second may not be needed: the test passes without it.
A summary that reads the column ends. This assumes, as [trimming](unread-columns.md) does, that `Scan.Reads` has all that a plan reads.

With 3,000 of Tallyhouse's users, and the node, the clients and PostgreSQL on two overloaded cores, the p99 fell from 6.3 s to 0.54 s, in one run each. Every row had a value there, and the audit found nothing wrong.

**Test.** `TestWindowsStayRightWhenColumnsThatOthersReadAreDropped`.

## The last in the queue

Places brought back a part of [known-54](bugs/known-54.md). A node is late while a quarter of its users are. When all rebuilds ended together, that held to the end.
One after another, the last quarter waited 15 s and more while the node passed `/readyz`: in 13 of 70 and 26 of 97 looks, with 1,500 users on two cores.
No test of the suite showed it, but the script of that bug did. While eight scopes queue for a place, the eighth latest user now gives the lag.

**Test.** `TestTheLastUsersWhoQueueAfterAMigrationKeepTheNodeLate`.
