# Who reads the log, and how nodes find each other

Topic: The cluster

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

## Each failure and its timeouts

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

| Event | Outcome |
|---|---|
| The reader is stopped, killed or paused, or loses power | The standby takes over at once if the reader's port is closed. Otherwise it waits for about 0.3 s of silence, or up to 1 s if the reader has stalled lately. If both are lost, a second takes over. PostgreSQL then reads its log again from the slot's restart point. Opening it takes about 22 round trips to the database, and more on a node that has only just become the standby. A silent reader's long work delays that, as in the next row. |
| The reader is cut off from the database or from most nodes, in either direction | The standby takes over within 1.5 s. During a first copy, or from 64 MiB of open transactions until shortly after they are confirmed, it waits up to 10 s, because a takeover starts that work again. |
| The reader's disk or tables fall too far behind | It hands over to the standby. A disk counts as that when it is 5 s behind, or one call to it has lasted that long. While a huge transaction would have to be read again, a call may take 10 s. |
| A node whose log ends before the slot's position takes the lease | It catches up from a peer for up to 3 s, and otherwise hands over to one that can read the slot. |
| The reader's heartbeats reach the database and no log comes back | It hands over once a new stream has brought nothing either. |
| The reader gets the log, and passes no commit or cannot move the slot | After 20 s it hands over, or opens a new stream if it has no standby. That time doubles each time, since the database may be the cause, and is four times as long amid a large transaction. Waiting for a synchronous standby does not count. |
| The reader's statuses reach most nodes and its log does not, as on a link that drops large packets | It hands over after 3 s. |
| The reader's link from the database, or to most nodes, is slower than the log grows | It hands over after 4 to 8 s. It waits longer each time, up to half a minute, since every link may be as slow. It leaves a first copy or a transaction of 64 MiB only once, if its link brings under 1 MiB a second for 10 s and for half of that work's time. |
| A node that relays to others dies, goes silent or is slow | They take the log from another, within a second or so. A new connection to a live node has 2.5 s to open. A node that still lags after a change waits twice as long before the next, up to 16 s, since it is probably the slow one. Amid a checkpoint or a large transaction, it tries each other peer once, after 5 s at under 2 MiB a second. |
| A node comes back with an old disk | It catches up from a peer's log, or takes a peer's checkpoint if no log reaches back that far. |
| Its disk is empty, damaged or from another database | It takes a peer's checkpoint. |
| All nodes restart | They carry on from their disks, with no new copy. If the first ones up lack what the slot has let go, they wait up to 30 s for the rest of the roster. A node without data waits only 3 s if the roster was one other node, or if its `--join` names itself and none of the roster. |
| Half of the nodes or more are lost | The rest keep delivering, and then carry on as the whole cluster. The slot stands still for about 5 s, in which a majority that is merely cut off would take the lease. That time starts again after a stall of the database, and is 15 s after a large transaction, but at most 30 s in all. If the rest are lost too before the others have caught up, a new history starts. |
| A node keeps dying before it is through its own log, as when the tables once outgrew its memory | It gives that copy up and logs why. It takes a peer's, or the tables are copied again if none has one. That takes three such deaths in a row with half of its memory in use, or six with 256 MiB. Other kills and orderly stops do not count. |
| A node has no file descriptor left | Its disk waits for one, for up to 5 minutes. |

## One database for each cluster

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

A restored or cloned database carries the original's lease, and so the addresses of its nodes. Each node therefore asks its own `--db` for the database's OID and the server's start time, and ignores every peer that found others. Nodes that start together take turns at this. After a restart of the server or a promotion, only the reader asks again, and the nodes that knew it take its word, so the history goes on. While the reader copies or streams, all its sessions are on one server. A node that is given a new server's URL leaves the old server's cluster.

## Rare cases, as of 0.4.0

- If half of the nodes are lost, and then the rest before the others have caught up, a new history starts.
- Peers use TLS 1.3 with a key derived from the cluster secret, and check each other's in both directions. Connections that have yet to show it may take a 64th of the node's open files, from 8 to 512, and past that the oldest is closed.
