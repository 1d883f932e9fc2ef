# One connection must not stall a node

Topic: Latency and load

Two inputs within every documented limit did. Both came from a review that loaded a node from outside.

## A step far larger than its results

1,000 subscriptions to one value that grows to 1 MB share one window, so the user is charged 1 MB. The step has 1 GB.
It was encoded into one slice on the shard's goroutine: bystanders waited 7.1 s, and the node grew by 3.5 GiB.

| option | outcome |
|---|---|
| Charge each subscription for its result | It ends queries that work today, and still allows a step of 256 MiB on the shard. Not built. |
| Close the connection when a step passes its backlog limit | The resume replays the same step, for ever. Not built. |
| Send a shared result once, in a new record | Released clients could still ask for the old form. Not built. |
| Keep references to the rows, and encode as the client reads | Bystanders waited 10 ms, and the node grew by 11 MiB (one run). Chosen. |

Rows are immutable, and a batch already travels in parts of 32 KiB, so the protocol did not change. The connection's
backlog counts the encoded size, so a client that cannot keep up is still cut. The node's counts only the rows that are
kept alive: otherwise one such step would have had every other slightly slow client cut too.

The first version's `Drain` returned no error after the spool had failed. `TestStalledReaderIsDropped` caught it.

## Many shapes of filter

A change is hashed once for each set of columns that some route tests. One user with 800 sets made a bulk update of
120,000 rows hold its shard for 1.2 s, before any of that work could be charged or put down.

| option | outcome |
|---|---|
| Bound the shapes on a table, and give later routes fewer columns | Whoever comes first decides who gets broad routes, and 800 broad routes cost more than 800 shapes. Not built. |
| A tree over columns and values in place of one hash for each shape | It helps honest filters, but a user can choose values that all match. Not built. |
| Keep a user with costly routes off the shard | Bystanders waited no longer than without that user. Chosen. |

The cost is the most hashes and offers that one change can cause, so it also covers many routes with equal values.
Such a user gets a goroutine's wake-up for each batch of the log, which is why the bound of 64 is far above what the workloads need.

## On whom a node's limits fall

*From [the manual](../docs/reference/protocol.md), as it stood at commit fe19db2b.*

A node's limit is the lesser of its two figures, or what the rest of [its memory](../docs/operations/large-tables.md#a-nodes-memory) leaves, and **falls on whoever holds most.** New work must leave free a third of what its user then holds, so
one user gets three quarters at most. A visitor's connection counts as a user, and must also leave a seventh of what other visitors hold. Live work leaves a quarter as much.
If a result of up to 8 MiB finds no room, the visitor with most unsent output has its socket reset in its favour. That one must have held over 256 KiB for 2 s, and hold over twice what the asker would.

Large or frequent queries are unpacked and checked on half of the node's cores, one at a time for each user. Large results are printed in the same way.

## Rare cases, as of 0.4.0

- Each parameter counts for 32 bytes more towards a connection's 63.5 MiB.
- Past a node's limit on unsent output, no result over 128 KiB starts. Later it closes with 53000 connections with more than 256 KiB, and 57P03 at a row of that size.
- Below 5,120 open files a node keeps 256 for itself, or a quarter if that is less.
- After a close for any limit, a client that goes on reading still gets the steps that came before it, while it has a good token.
