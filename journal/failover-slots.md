# A failover that copies nothing

Topic: Following PostgreSQL

**Problem.** A switchover copied every table, though the standby synchronised slots: nodes never marked theirs for failover. With 2.4 million rows, users were
live after 19 s. A large database would take hours.

**Design.** On version 17 or later, each stream first runs `ALTER_REPLICATION_SLOT … (FAILOVER …)`. That one place covers new slots and those of earlier releases.
Creating the slot with the mark would gain nothing, since a standby keeps a copy only once the slot has moved.

**What it assumes.** Nothing new decides whether a history goes on. The promoted server is treated as a primary that may have been restored: its stream must repeat
the reader's last commit, with the same position and time (`findHead`), and a peer that holds more forks the history too. So a standby with the slot, but without a delivered
commit, still starts a new history. The slot's copy lags, which only lengthens the overlap.

## The mark can stop all results

PostgreSQL sends a marked slot only what every standby in `synchronized_standby_slots` has flushed. It waits without limit for one that is down or missing. That is
the ordinary state after a failover: the new primary has the same setting, and its standby is the server that just failed.

| Option | Outcome |
|---|---|
| Always mark, and name the standby in `status` | Every failover, and every standby's outage, makes all results stale until an operator acts. That is worse than the copy. |
| A flag, off by default | The same for whoever turns it on, and the copy for everyone else. |
| Clear the mark while an awaited standby is away | Chosen. |

The mark can change only between streams. So the reader looks each second, and opens the stream again after three looks in a row that call for the other state. A standby counts as away if it
is not connected, if it is behind and has not moved, or if it lacks what the nodes have confirmed. One that merely lags keeps the mark and delays results, and `status` names it: clearing it for lag would reopen the stream amid each bulk load, when that costs most.

The third condition was missing at first, as a tester (a model) found. A standby that returned far behind got the mark back after 3 s, and all results stood still until it had caught up, with no cause in `status`.
That is the ordinary way in which a former primary returns. A limit in bytes or seconds was not built: the slot's confirmed position needs none, and any node can read it. A standby behind it could not continue the history anyway.

A database that keeps one of the look's functions from the nodes stopped the stream from opening. Its slot now goes without the mark, and the log says so.

**Cost.** A standby that dies makes results about 4 s late, once. While the mark is off, other standbys drop their copies, and a failover copies the tables. With the setting,
each commit also waits for the standbys' disks. That delay was not measured.

## Switching back

The former primary has its own slot of the same name, and PostgreSQL's worker then refuses to synchronise any slot there. The reader used to spare that name on listed standbys, since a tool such as
Patroni keeps a copy under it. It now drops it where `sync_replication_slots` is on, or where nothing has used it for 5 minutes. It leaves PostgreSQL's own copies, which cannot be dropped.

## Results

With three nodes and a writer that commits about 70 times a second, on PostgreSQL 18: a switchover, the way back, and a crash failover beside a killed node each copied nothing and began no new history.
Each promotion still gave the reset `settings`, until [that doubt was narrowed](reloads.md). A standby's crash and return skipped none of 580 steps.

A standby whose receiver was paused skipped none either. When only a client and two dead nodes held the lost commit, the client got the reset `history` twice: from the node that went on, and when the others returned.

The tester ran these tests on PostgreSQL 17.10 too, and once each on 18, behind one address that moves: a crash amid an open transaction of 400,000 rows, a slot's copy that was held back across migrations and a `VACUUM`,
and a standby that crashed three times during a transaction of 600,000 rows. A standby that lacked delivered commits, and was written past them before the address moved, gave the reset `history`. No result differed from the database's.

**Tests.** `e2e/host/failoverslot_test.go`.
