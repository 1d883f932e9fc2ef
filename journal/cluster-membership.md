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
