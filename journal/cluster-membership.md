# Who reads the log, and how nodes find each other

All figures are from one 32-core machine that was busy with other work (load average 15 to 55).

## Problem

One node must read the slot, fail over in 0.5 s when killed and 1.5 s when silent, and the whole cluster may hold only 8 database connections. The starting design used memberlist for liveness and the control row for decisions.

## Options

| Option | For | Against |
|---|---|---|
| memberlist, plus separate messages for acknowledgements and freshness | Known library; its traffic does not grow with the cluster | A second port and a second kind of encryption. It owns its timers and goroutines, so it cannot run in a seeded simulation. The reader needs each node's position ten times a second anyway. Not built. |
| One status message, from every node to every other, over the TLS links | One message carries liveness, acknowledgement, freshness, the tree and discovery. A lost one does not matter. | Traffic grows with the square of the size. |
| Raft among the nodes | Needs no database to elect | A reader without the database is useless anyway, and a majority would be needed to deliver at all. Not built. |

The second was chosen. With 50 nodes pinned to two cores at 200 tx/s, each used 0.03 to 0.06 cores in all, they formed one cluster in 10 s from a simultaneous start, and the database saw at most 6 connections, also across a paused reader. It would need thinning well beyond 50.

## Failover

Longest gap between two commits at a surviving node, on real processes:

| Reader is | Source and load | Gap |
|---|---|---|
| stopped | stand-in, 20,000 tx/s | 19 ms |
| killed | stand-in, 20,000 tx/s | 284 ms |
| killed | PostgreSQL 18, 2,000 tx/s | 225 and 333 ms |
| killed | PostgreSQL 18, 20,000 tx/s at random over 10 million rows | 915 ms |
| paused | PostgreSQL 18, 2,000 tx/s | 983 ms |

The 915 ms misses the goal. The lease moves as quickly as in the other rows, and then PostgreSQL reads its log again from the slot's restart point. It was 1,146 ms before the source began to move that point every second.

## Wrong guesses

- **A lease of 0.9 s is enough, because heartbeats have their own goroutine.** In a transaction of 7 million rows the reader's whole process stalled for longer than that, near the end of a minute of decoding. The standby took over, decoded for a minute and stalled too, and so did the third node. The likely cause is a collection waiting for one huge allocation. The lease now lasts as long as the reader has been in touch without a heartbeat arriving, up to 10 s. With that the transaction crossed once: 58 s in PostgreSQL and the source, 1 s to relay 330 MiB, and 3 s to apply.
- **A reader that cannot reach its peers should give way.** It cannot tell that from their being dead, and then giving way helps nobody. So the others decide: a group that hears no reader and outnumbers the rest of the roster takes the lease. The exception is a reader whose statuses get through while its log does not, which only it can see.
- **A clean stop needs no special case.** It paused updates for 209 ms, waiting for the heartbeat to stand still. A reader now says that it has given up its term.
- **Two pauses to form batches are harmless.** The cluster waited 0.5 ms between batches and the source 1 ms between reads. Without the first, the number of batches was about the same, so only the source's remains.

## Overload

Timeouts run on a clock that advances at most 50 ms a tick, so a starved node does not blame its peers. The package's tests, with the race detector, passed on two cores that they shared with 12 busy loops, with no new copy that they did not ask for.

## Each failure and its timeout

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

A node stops with an error if its disk fails or fills, if the database refuses its first login or has an earlier release's setup, if nodes of an earlier release still follow the database, or if neither it nor a peer has data and nothing listens at the database's address for 3 seconds. It serves only after it has [been to its own database](#connections-clones-and-the-roster) once. From then on it rides out any outage.

| Event | Outcome |
|---|---|
| The reader is stopped, killed or paused, or loses power | The standby takes over after about 0.3 s of silence, or up to 1 s if the reader has stalled lately. PostgreSQL then reads its log again from the slot's restart point. At 20,000 commits a second, updates pause for about 0.5 s in all. A silent reader's long work delays that, as in the next row. |
| The reader is cut off from the database or from most nodes, in either direction | The standby takes over within 1.5 s. During a first copy, or from 64 MiB of open transactions until shortly after they are confirmed, it waits up to 10 s, because a takeover starts that work again. |
| The reader's disk or tables fall too far behind | It hands over to the standby. A disk counts as that when it is 5 s behind, or one call to it has lasted that long. While a huge transaction would have to be read again, a call may take 10 s. |
| A node whose log ends before the slot's position takes the lease | It catches up from a peer for up to 3 s, and otherwise hands over to one that can read the slot. |
| The reader's heartbeats reach the database and no log comes back | It hands over once a new stream has brought nothing either. |
| The reader's statuses reach most nodes and its log does not, as on a link that drops large packets | It hands over after 3 s. |
| The reader's link from PostgreSQL, or to most nodes, is slower than the log grows | It hands over after 4 to 8 s. It waits longer each time, up to half a minute, since every link may be as slow. |
| A node that relays to others dies, goes silent or is slow | They take the log from another, within a second or so. A new connection to a live node has 2.5 s to open. A node that still lags after a change waits twice as long before the next, up to 16 s, since it is probably the slow one. |
| A node comes back with an old disk | It catches up from a peer's log, or takes a peer's checkpoint if no log reaches back that far. |
| Its disk is empty, damaged or from another database | It takes a peer's checkpoint. |
| All nodes restart | They carry on from their disks, with no new copy. If the first ones up lack what the slot has let go, they wait up to 30 s for the rest of the roster. A node without data waits only 3 s if the roster was one other node, or if its `--join` names itself and none of the roster. |
| Half of the nodes or more are lost | The rest keep delivering, and then carry on as the whole cluster. The slot stands still for about 5 s, in which a majority that is merely cut off would take the lease. That time starts again after a stall of the database, and is 15 s after a large transaction, but at most 30 s in all. If the rest are lost too before the others have caught up, a new history starts. |
| A node keeps dying before it is through its own log, as when the tables once outgrew its memory | It gives that copy up and logs why. It takes a peer's, or the tables are copied again if none has one. That takes three such deaths in a row with half of its memory in use, or six with 256 MiB. Other kills and orderly stops do not count. |
| A node has no file descriptor left | Its disk waits for one, for up to 5 minutes. |
| The database fails over to a standby | Nodes follow it at the same address. With [several hosts](../docs/operations/failover.md#several-database-hosts) in `--db`, they may wait for `fanlight follow`. |
| The database is down or paused | Results are marked stale. Nothing is reset, unless PostgreSQL [restarts amid writes](../docs/guide/migrations.md#migrations). |
| The slot is lost, the database is restored to its past, or no node has what the slot has let go | A new **history** starts: the tables are copied again, and every subscriber is reset. |

## Connections, clones and the roster

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

The database has already put its commits in order, so the nodes need no consensus. The row in `fanlight.control`, changed by compare-and-swap, names the reader, the history and the roster. The reader commits a heartbeat to that row every 100 ms. This renews its lease, and keeps the slot moving when only unwatched tables are written.

The reader names a **standby**, which watches the row. No other node connects to the database, except once at its start, and when it hears of no reader and is first in line. A cluster of any size therefore holds about five connections. A new reader ends the connections of all other nodes, so a paused one cannot lock it out.

The database enforces the bound of 8 if nodes have [a role of their own](../docs/reference/setup.md#fanlight-setup): the stand-in limits the role to 8, and PostgreSQL to 6. The nodes also ration themselves, for a login that has no limit:

- A node has one connection. The standby's also [watches roles](../docs/guide/migrations.md#changes-to-roles), and a standby ends the one that a paused standby has left.
- A new reader may have five, once it has ended the other nodes' connections.
- A node's logins take turns, and each ends with a look at the lease. So a reader that was replaced while it was paused gets one connection when it wakes, and learns from it.
- A closed connection counts until the database has closed its end.

That leaves room for three nodes beside the reader: the standby, and ones that start, that wake, or that hear no reader. Nodes tell each other when they may have a connection, and a fourth waits. If the three hang, it gets its turn when their calls time out, after 5 s. Only a limit on the role can stop nodes that cannot hear each other, since each must log in to learn anything.

PostgreSQL's limit does not hold back replication connections, so each of those needs one of two **seats**. An ordinary connection shows itself in `pg_stat_activity`, counts the seats there, and stays until the replication connection has logged in. Nobody evicts it. If its node is paused or cut off in those few milliseconds, the seat stays taken until the login can no longer succeed, after twice `authentication_timeout`. Two such nodes would keep a third from reading for that long.

A restored or cloned database carries the original's lease, and so the addresses of its nodes. Each node therefore asks its own `--db` for the database's OID and the server's start time, and ignores every peer that found others. Nodes that start together take turns at this. After a restart of the server or a promotion, only the reader asks again, and the nodes that knew it take its word, so the history goes on. While the reader copies or streams, all its sessions are on one server. A node that is given a new server's URL leaves the old server's cluster.

Each batch of commits names the commit before it and carries a running hash, so a gap or a fork is always seen. On PostgreSQL the hash also covers the [doubts and copies](../docs/guide/migrations.md#migrations) that a reader added. A node that holds an earlier reader's, past where the new one began, fetches a checkpoint. It keeps its own on disk until that is whole, and goes back to it if no peer has one. Batches of 64 KiB or more are compressed once, by the reader. They pass down a tree of at most two levels, and each node forwards a batch before it applies or syncs it. A large transaction is cut into parts, which each node forwards and unpacks while the rest is still arriving. None of it is applied before its commit.

The reader confirms the slot up to what a majority of the **roster** has synced, so no single node can make the database keep log. A node is dropped from the roster when its disk is 5 s behind, and added when it has caught up. Changing the roster takes a majority of the old one, not counting nodes whose port is closed or that report a stalled disk or a backlog. Without one, the database decides: a reader that has kept its lease for 5 s goes on with the nodes that it has.

A database that is restored from an old disk keeps its slot, and uses the same positions again without any error. So the slot is always left at least one commit behind, and a new reader checks that the stream repeats its own last commit, with the same timestamp. A node that holds commits which the database has lost reports that too.

## Timeouts and freshness

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

A timeout that fires wrongly costs time and never an answer. Timeouts do not count time in which the node itself was paused or starved, and they double while they fire without helping.

No clocks are compared. Each node sends each other node a status about ten times a second, with its own clock's reading. A heartbeat that began after a status arrived has committed after everything that existed when the status was sent. The reader returns the reading with that heartbeat's position, and the node is then fresh as of that reading. Nodes in the first level of the tree do the same for those below.

A new subscription or a wait for a write does not wait for that pace. Its node sends its upstream a status at once, and the reader makes an early heartbeat. Heartbeats are over 5 ms apart, and all who ask meanwhile share the next. While eight have not come back through the log, none is brought forward.
