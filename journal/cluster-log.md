# The chain, the relay and checkpoints

Topic: The cluster

All figures are from one 32-core machine that was busy with other work (load average 15 to 55), over loopback, with `GOMAXPROCS=4` for each node and a consumer that only records delay. Rows were about 160 bytes.

## What the hash covers

The first plan hashed each entry's bytes. But a new reader has the catalog only at its own head, so it cannot decode the overlap that it must compare. A commit is therefore identified by its position and its timestamp in microseconds. TLS and the log's checksums guard the bytes.

That comparison needs an overlap. If the slot is confirmed exactly at a node's head there is none, and heartbeats all have the same size, so a restored primary can land on the same position. The reader therefore confirms one step behind the majority.

Two readers cut the same commits into different batches. Encoding the rest of a batch again would cost every relay a decompression. Instead a batch lists its commits outside its body, and a node drops items from the front of the list and keeps the body.

## The tables are one more follower

Applying in the goroutine that receives would save a wake-up. But a slow engine would then stop its node from relaying and syncing, and on the reader it would stop everyone. So the tables read the log through a cursor, as peers do.

| At 20,000 single-row tx/s | Stand-in | PostgreSQL 18, fsync off |
|---|---|---|
| commit to applied on the reader, p50 | 1.3 to 1.6 ms | 2.1 to 2.4 ms |
| the same on a follower, p50 | 1.5 to 1.9 ms, two hops | 2.3 to 2.8 ms, one hop |
| the same, p99 | 3 to 7 ms | 5 to 8 ms |
| cores on a follower, applying included | 0.27 to 0.32 | 0.26 to 0.27 |
| cores on the reader, the source and applying included | 0.47 to 0.53 | 0.46 to 0.54 |
| 40,000 rows, commit to applied on a follower | 52 to 82 ms | 208 to 223 ms |

In a profile of the follower on PostgreSQL, `Store.Apply` was 0.13 cores, which leaves about 0.13 for the log, the relay and decoding. The goal of 0.15 is met there, is borderline with the stand-in's 900 batches a second, and is missed on the reader. A hop adds 0.1 to 0.2 ms.

`BenchmarkBulk` encodes and compresses 40,000 rows to 2.2 MB in 6.6 ms, and decodes them in 8 ms. Encoding took 24 ms until its buffer was sized in advance.

## Checkpoints

The figures here are for a checkpoint that was one stream, which [an image](image-as-checkpoint.md) has replaced.

One checkpoint at the head would lose the past that clients resume in, and two would double the disk. The store can be read in the past, so the one checkpoint is taken at its oldest version.

A checkpoint of 10 million rows is 474 MiB. It took 10 to 11 s at 0.3 cores, and raised a follower's p99 from 7 to 11 ms meanwhile. Syncing it every 1 MiB instead of every 8 shortened the log's own syncs beside it, at the p90, from 2.1 to 0.5 ms.

A first copy of those rows reached 7 nodes in 18 s, of which the copy itself was 9 s. A copy of 10 million narrow rows reached 20 nodes in 15 s, with 5 taking it from the reader and at most 3 from any other. Four nodes were ready 5 s after a restart of all of them, with little log to replay.

## The log and the roster, as built

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

Each batch of commits names the commit before it and carries a running hash, so a gap or a fork is always seen. On PostgreSQL the hash also covers the [doubts and copies](../docs/guide/postgres.md#migrations) that a reader added. So a new reader first takes what its peers have of the last one's log, for up to 0.7 s. A node that holds an earlier reader's, past where the new one began, fetches a checkpoint. It keeps its own until that is whole, and goes back to it if no peer has as much. If all must fetch, one goes first, for up to 5 s. Batches of 64 KiB or more are compressed once, by the reader. They pass down a tree of at most two levels in each zone, where a node keeps its parent while that lives. Each node forwards a batch before it applies or syncs it. A large transaction is cut into parts, which each node forwards and unpacks while the rest is still arriving. None of it is applied before its commit. A batch also lists its commits' [receipts](../docs/reference/protocol.md#receipts), where nodes of 0.3.0 pass them on unread.

The reader confirms the slot up to what a majority of the **roster** has synced, so no single node can make the database keep log. A node is dropped from the roster when its disk is 5 s behind, and added when it has caught up. Changing the roster takes a majority of the old one, not counting nodes whose port is closed or that report a stalled disk or a backlog. Without one, the database decides: a reader that has kept its lease for 5 to 30 s goes on with the nodes that it has.

A database that is restored from an old disk keeps its slot, and uses the same positions again without any error. So the slot is always left at least one commit behind, and a new reader checks that the stream repeats its own last commit, with the same timestamp. A node that holds commits which the database has lost reports that too.

## Rare cases, as of 0.4.0

- While a peer takes a checkpoint, the log may grow to half of `--max-log-mib` plus that checkpoint's size, if that is more.
