# The cluster's simulation

Topic: Testing and measuring

## Problem

Failover, confirmation and a restored primary go wrong only in rare orders of events, which tests on real processes neither reach nor replay.

## Options

- Real goroutines on a fake clock (`testing/synctest`). The scheduler still picks the order, so a seed would not replay. Not built.
- A pure state machine behind a `Host` interface, with a replica that starts no goroutines. The real node and the simulation are two hosts. This was chosen. The price is that the real host's sockets and goroutines, the source's SQL and the gateway are outside it, and need tests of their own.

Half of the seeds use only faults that lose nothing, and then demand that the tables are never copied again. Without that demand, a cluster that reset everyone at each fault would pass.

## Resume

The engine has goroutines, so it could not be a state machine of the same kind. But what it has sent once they are all blocked does not depend on their order. Each node therefore has a real engine, the run is in a `synctest` bubble, and the world waits after each call to one. That needed no change to the engine. Two runs of each of 1,000 seeds gave every client the same frames at the same times, and 200 seeds gave one digest with 2 threads and with 32. The bubble's clock stands still while the engine works, so time slices never run out, and the engine's own tests must cover those.

Clients are judged by a model of the three queries in plain Go. My first check was wrong for a client that merges: changes that cancel out rightly send it nothing.

It found one fault. When a restore took the nodes' disks back too, nobody noticed, and a client that was ahead was refused as such until the primary overtook it (seeds 3,971 and 6,275, in runs for a planted bug, which thus seemed to be found and was not). Starting a new history on a client's word would let any client reset all others. A reset to a lower position in the same history would break the protocol's one rule about positions. So a node that can prove that the position does not exist resets the client to a history that nobody follows, and the next resume resets it back. A client that the primary had already overtaken got `mismatch`, 130 times in 10,000 seeds. Its commit time now gives it the reset `history`. The simulation requires a reset there, also if the results are the same in both pasts.

## Runs

Seeds 1 to 20,000 passed before there were clients, in 136 s on 18 threads of a busy machine. With four clients each, seeds 1 to 10,000 passed in 86 s on 32 threads, also busy. The clients checked 8.7 million steps, 2.7 million of them replayed, 25,430 resets for `expired` and 29,641 for `history`. Each has 1 to 8 nodes and 10 to 50 s of faults. The ordinary tests run the first 40. Earlier runs stopped at these:

| Seed | What it showed | Change |
|---|---|---|
| 4, 8, 17, 31 | A node restarted with a full log took no batches until it had applied some, and applied none until it had a proof of freshness. | The tables are installed at once, and readiness alone keeps them from being used. |
| 359, 2189, 3981 | A copy that began just as the primary was restored left a slot of a later generation, which nobody dropped. | The reader sweeps the slots of all other generations. |
| 9096 | A node discarded its log to take a checkpoint, got one from a peer that was behind, and then helped a majority conclude that nobody could continue. Everyone was reset. | Only the whole roster, or 30 s, can conclude that. |
| 11406 | Each new checkpoint trimmed the log after the last one, so a peer that was receiving that one started again without end. | The log is kept up to its bound. A transfer that outlasts a quarter of it can still repeat. |
| 4207, 12233 | The simulated primary dropped a connection and the node was never told. The real source finds that out, by asking about the slot and by TCP keepalive. | The simulated connection does so too. No check was changed. It first told a copy within 2 s, and now takes the 15 s of Go's keepalive. |
| 3090, 8562, with doubts | A reader decided to go on alone while the database was frozen, and wrote that roster seconds later, when the other node was back. | A roster that waits is decided again at each tick (`TestARosterIsDecidedAgainIfItHadToWait`). |
| 2379, with doubts | A client resumed inside a doubt, from a lost commit that was older than the node's history. Its results were marked stale, and the check wanted the reset at once. | The check was wrong. No node can tell that so old a commit was lost, and the reset `expired` comes when the doubt ends, as it must for any other resume from that long ago. |

The seeds replay only against the code of their time, since any change moves the random draws.

## Planted bugs

`-planted` builds the real source with one wrong line at a time. All 26 were found, 12 of them in resume, and 23 within the first 50 seeds. The slowest were a vouch meant for an earlier process (seed 89), a checkpoint that leaves no history (154) and batches joined by position alone (889). A reader that shrinks the roster alone used to be found by its rare consequence, a new copy. When clients moved the random draws, over 6,000 seeds missed that, so the roster is now checked directly.

At first one was not found in 3,000 seeds: counting a disk of another history toward the majority. An old history's positions were nearly always too low to matter. A fault that swaps in a disk from another database was added, and finds it.

## What it missed

A reader that stalls in the middle of a huge transaction, and a link that passes statuses but drops large packets, were both found on real processes. The simulation had neither large transactions nor sizes of packets. It now has the first.

## What it covers, as built

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

`internal/follow/cluster/simulation` runs the real lease, relay, log, checkpoint and engine code on a simulated clock, network, disk and database, with a fake in place of Pebble. A third of its seeds have zones, of which one may be far away. It injects crashes, power cuts, pauses, partitions, full, stalled and foreign disks, streams that bring nothing, lost slots and restored databases. After each step it checks the nodes' logs, tables, freshness and confirmations against the database's own record. At the end the cluster must have recovered, and with no new copy unless data was lost.

Four clients hold a list, a top-n and an aggregate, under a policy that reads a membership and is itself replaced now and then. In a second run of each seed it changes unseen, inside spans of doubt. They lose their nodes, go away, and resume on others. All that they receive is checked against the same record: right rows, no missed step, no position that goes back, and a rightful reason for each reset. The simulation does not include the sockets, the gateway and its cursors, slow clients, or the source's SQL. `internal/follow/source/choice` has a simulation of its own for the choice among several hosts.
