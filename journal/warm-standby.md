# A warm standby within eight connections

Topic: The cluster

## Problem

A takeover was about 100 round trips to the database in a row. A proxy with a round trip of 40 ms printed each request with its time, in round trips. The aim was 10.

| step | before | after | by |
|---|--:|--:|---|
| notice, read the row and seize it | 12 | 3 | A closed port needs no wait for the heartbeat to stand still. The statements are prepared. |
| evict, and check the release and the term | 15 | 2 | `SET LOCAL ROLE NONE` travels with its statement, and the session remembers its release. The socket opens meanwhile. |
| get a seat | 15 | 4 | The session that the node has is renamed, in place of a login behind another login. Both counts go together. |
| log in to replicate, mark the slot, start and read it | 14 | 6 | The identity goes with the settings, and three commands go with each other. |
| log in for the fence, and prepare its tick | 26 | 0 | The standby keeps a lookout under any login. Before, it opened one and closed it again if it could read the roles' versions. |
| the first look and its ticks | 20 | 13 | Its statements are prepared. |
| all | 102 | 28 | |

The rows are from one trace each, with no TLS and no password. SCRAM adds two.

## Measured

The longest delay of a user on another node, in ms, with four nodes behind the proxy. Two or three such clusters shared three cores of a busy machine. The build after also has the fence's looks that are sent together, which took the 28 to about 22.

| | before | after |
|---|---|---|
| `checks/fault-distant-database`: a kill at 20 ms | 1,951 | 485; 679 without the fence's change |
| the same check: the median beside the database, while the first reader is 80 ms away | 60 | 2 |
| a kill at 40 ms | 4,095 | 926, 800, 1,048 |
| a kill with no delay | 716, 601, 610 | 384, 337, 385; 151 at 1 ms with the cores to itself |
| the reader and the standby are killed, with no delay | 1,441, 1,447, 1,445 | 643, 331, 315 |

That check still fails, for a new column's 308 ms against 300. `checks/fault-lost-node` needs six cores, and was not run.
A cluster of four went from 0.3.0 to this build one node at a time, with two kills on the way. Nobody was reset, and samples showed at most 7 connections.

## Not built: a replication connection on the standby

The prototype had one, and it would save about 8 more. But PostgreSQL's limit on the role does not count such connections, so the bound of 8 is 6 ordinary ones and 2 seats, and the witness has the second seat.

| option | why not |
|---|---|
| Three seats, and a limit of 5 | The reader's 4 and the standby's 1 fill it. No node could start while the reader is busy, and if both fall silent the second cannot log in to evict them. It also needs a new setup, and nodes of 0.3.0 count two seats. |
| Three seats, and a standby that closes its own while another node calls | The bound would rest on what nodes believe. A paused one closes nothing. |
| The witness gives its seat up | That costs every commit, to shorten a rare event. |

So **the aim of 10 is missed.** What is left to gain without a connection: the first look could run during the login (about 7), and the term and the role's limit could be asked with the eviction (2).

## The borrowed seat

A seat's session cannot be evicted, and outlasts the login that it stands for. A renamed session has both properties. But other logins go on beside it, so it is used only if the role has its limit. A stalled seat is now told by its last statement, since such a session may be old.
A reader of 0.3.0 still goes by the session's start. It could end a borrowed seat early, if three nodes race for seats while nobody streams.

## The second

It has no connection. It stands by once the reader and the standby are both gone or silent. In the simulation the lease then moves after 0.25 s for kills and 0.5 to 0.6 s for power cuts. A real cluster of 50 took 1.2 s before.
It is named even if it is unready or has a backlog, since any node is better than the wait.

## Taken from 1015f4a9

- **A reader that has hung up on the log and is silent since gets no allowance for long work.** Behind a proxy that is the only sign of a kill. That commit's simulation left the lease alone for 7.9 s without it, and its test now passes within 0.5 s. Its spare link to the standby was left out: a handshake is now short beside the opening of the log.
- **The warning before the slot is lost.** PostgreSQL keeps a slot's log from the start of the oldest open transaction that has written, so the slot can end while every node is current. From half of the cap, `status` and an alert name that transaction. `safe_wal_size` moves by whole segments, so it is not used.

## Wrong guesses

- **That warming up in small steps is kinder to a takeover.** One statement after each poll, and only while no call was out, prepared two statements in 5 s at 40 ms, where a poll is always due. It now prepares all at once.
- **That a slow call shows an unfit standby.** At 40 ms its own lookout kept a call waiting for over a second, so the role went round the nodes. The limit now grows with the distance.
- **That the trace's first build measured the distance wrongly.** The harness had added the delay after the nodes' first visits, so each follower seemed nearer than the standby until it had had its turn.

**Tests.** `TestAStandbyTakesOverOnTheSessionThatItHasPrepared`, `TestTheSecondTakesOverFromTheReaderAndItsStandby`, `simulation/longwork_test.go`, and a planted second that never steps up, found at seed 6.

## The lease and the eight connections, as built

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

The database has already put its commits in order, so the nodes need no consensus. The row in `fanlight.control`, changed by compare-and-swap, names the reader, the history and the roster. The reader commits a heartbeat to that row every 100 ms. This renews its lease, and keeps the slot moving when only unwatched tables are written.

The reader names a **standby**, which watches the row on a session that is prepared for a takeover. It prefers a node that is ready, then one that is near the database, in another zone, and last restarted. It also names a second, which connects only once it has lost both. No other node connects to the database, except to measure its distance, and when it hears of no reader and is first in line. A cluster of any size therefore holds about six connections. A new reader ends the connections of all other nodes, so a paused one cannot lock it out.

The database enforces the bound of 8 if nodes have [a role of their own](../docs/guide/postgres.md#fanlight-setup): the stand-in limits the role to 8, and PostgreSQL to 6. The nodes also ration themselves, for a login that has no limit:

- A node has one connection. The standby's also [watches roles](../docs/guide/postgres.md#changes-to-roles), and a standby ends the one that a paused standby has left.
- A new reader may have five, once it has ended the other nodes' connections. The one for the physical log is among those, and is closed while the reader needs all five for other work.
- A node's logins take turns, and each ends with a look at the lease. So a reader that was replaced while it was paused gets one connection when it wakes, and learns from it.
- A closed connection counts until the database has closed its end.

That leaves room for three nodes beside the reader: the standby, and ones that start, that wake, or that hear no reader. Nodes tell each other when they may have a connection, and a fourth waits. If the three hang, it gets its turn when their calls time out, after 5 s. Only a limit on the role can stop nodes that cannot hear each other, since each must log in to learn anything.

PostgreSQL's limit does not hold back replication connections, so each of those needs one of two **seats**. The reader takes one for its slot, and one for [the physical log](../docs/guide/postgres.md#migrations). An ordinary connection shows itself in `pg_stat_activity`, counts the seats there, and stays until the replication connection has logged in. If its node is paused or cut off in those few milliseconds, the seat stays taken until the login can no longer succeed, after twice `authentication_timeout`. If two such nodes keep a third from reading, it ends their seats after 10 s.
