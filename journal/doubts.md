# Holding back only what a change of the catalog touches

Topic: Following PostgreSQL

## Problem

A reader that watches PostgreSQL from outside learns only that the catalog may have changed somewhere in a
span of commits. The contract lets dependent subscriptions lose that span, and says that all others keep
every step. The engine had two tools, and neither fitted:

- A doubt about a role stopped whole connections until it ended. Every migration will now bring a doubt,
  and a lock can keep it open for minutes.
- Every new catalog took every user off the shards and bound every subscription again. A span brings at
  least two catalogs.

## What a subscription depends on

| option | why not |
|---|---|
| the tables in its plan | Misses views, functions, roles and anything that was folded away. A failed planning has no plan. |
| the OIDs that planning found | Misses what it did not find. A new table earlier on the path, or a new overload, changes the answer. |
| planning under the catalogs at both ends, and comparing | A policy that was added and dropped inside the span is in neither. It also costs a planning for each query. |
| **the bare names and roles that planning looked up, found or not** | |

Planning is a function of its look-ups. If the real catalog differs from the logged one only by names that
were never asked for, it takes the same path under both. Inherited roles, view owners and definers need no
rule of their own, because `Authority` looks them up. Names have no schema and no kind, so a table `count`
costs a reset for queries that call `count`. That is the price of a reader that need not know how names resolve. Relations have since been [narrowed](harmless-migrations.md).

The binder was being rewritten at the same time, so the record is kept by the catalog's own methods. One test
reads the planner's source and fails on a direct use of a field with names. Another plans each query of the
answer files again, under a catalog stripped of all that was not recorded. `Differences` walks the struct by
reflection, so a new field doubts by name or doubts everyone, and is never ignored.

## One way to wait

A doubt now parks a subscription as a table's copy does. The only difference is when the client hears of it.
Marking at once would flash "stale" at every migration, for a span of a few milliseconds. So the mark is added
to the first step or progress record inside the span, and a short span shows as one reset.

**Wrong guess:** that "parked" follows from the catalog alone, so a resume needs no more. It follows from the
*log*, and two readers may doubt different commits. A client that was marked stale on one node could resume on
a node that never doubted. Its hash might match, and it would stay stale for ever, or reject the next update.
Protocol 2 has no field for that in a resume, but both clients take a new cursor at any time. So a stale
item comes with a cursor that says so. The reverse case is marked stale by the second node.

## Cost

The shard compares the two catalogs once, asks each subscription's record, and releases only the users that are
touched. A table of verdicts for each plan was dropped before it was measured: remembered for replays, it would
grow with migrations times distinct query texts. Two small sets meet as fast.

`BenchmarkUnrelatedMigration`, with 10,000 users, 30,000 subscriptions and 202 tables, on 4 cores of a busy
machine. It times a migration and the next commit, until all users are back on their shards.

| | three alternate runs |
|---|---|
| every user through a runner | 126, 115, 120 ms |
| only those touched | 6.9, 6.0, 5.9 ms |

## Starting in the past

Recorded clients showed a first result from 8 s before a revocation. Admission asked whether the node was
ready. A busy connection fixes its target before it catches up, and the node can become ready meanwhile, far
beyond that target. Admission now asks when the connection's own position was last proved fresh. New claims
and failed resumes had no check at all, and have the same one. They cannot wait, since the client holds rows
that the connection can no longer keep right, so it is sent away.

## Rows that a node cannot handle

One such row stopped all tables, and the copy that followed failed on it for ever.

| option | why not |
|---|---|
| the reader marks the table unsupported | It cannot tell when the last such row goes, and two readers would disagree. |
| keep the rows aside | The list needs its own checkpoint format, and each change copies it. |
| always key `citext` by its bytes | A change of case becomes a delete and an insert of one key, which windows cannot take. |
| **store them, and count them** | |

The counts follow from the rows, so the first copy, the stream, a later copy and a checkpoint agree with no new
format. A table gets keys by bytes only while it has a clash. The cost is a rebuild of that table at each end.
The store's benchmarks moved by less than their noise: `BenchmarkBulk` took 14.4, 18.0 and 17.0 ms before, and
18.1, 18.1 and 14.9 ms after.
