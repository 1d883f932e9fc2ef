# Passing commits without reading the catalog

Topic: Following PostgreSQL

## Problem

At 20,000 tx/s [the fence's ticks](fence-pace.md) took 0.35 to 0.43 core of the primary, where the target is 0.15, and 1.6 ms of a median of 5.4.
A profile of that session had no function above 5%: it was spread over starting the executor, scans and cache look-ups. So no rewriting of the probes would do.

## Options

| option | verdict |
|---|---|
| A cache probe for each catalog that is scanned. | Not built. We know of none for casts, aggregates, enum labels or settings. |
| Several ticks in flight. | Not built. It shortens the wait, and costs the primary more. |
| **Account for every transaction ID.** | Chosen. |

## Design

Only a transaction can change the catalog. After a tick, the fence only *glances*: it asks for the end of the log, a snapshot and the time of the last reload.
Each ID that has ended since the tick must be in the stream with a commit record too short to hold an invalidation, or be rolled back, which the next glance asks about.
Once all IDs of a snapshot are ticked off, that snapshot answers for commits as a tick's would.

Anything else ends the census, and a tick follows: an unknown ID, a long record, a reload, or four glances that pass nothing. There is also a tick every 100 ms.
So built-ins are still scanned after every transaction that could have edited one. A census needs 2,000 commits a second.

Savepoints, writes to unpublished tables and other databases all give unknown IDs. If they spoil a census within 15 ms, the next waits for up to a second,
and the fence ticks as before. **Such a workload gains nothing.** A commit record's length tells roughly how many subtransactions it has, but not which.

## What it assumes

- Every change to a catalog that the fence reads puts an invalidation in its commit record. The test of a record's size needed that only for the catalogs with probes. Its test covers those that are scanned too.
- A transaction that was visible at the tick but still had its lock may have been missed by the probes. So a census starts only from a tick that listed the locks, and counts those as running.
- The log's end is read before the snapshot is taken, in a statement of its own. A change that is logged and not yet visible then gives its client a position past all that passes.
- A round learns nothing else that a short commit could change. [A new partition](partitions.md) broke that while this was being built: a commit in the stream may also
  write to one that is not yet published. `Fence.chores` lists such states, and there is no census in them.

With a planted bug, by which unknown IDs are ignored, all four tests of the time failed: the two of the bookkeeping, the one with eleven kinds of transaction on PostgreSQL, and the random history of a busy stream.

## Measured

Eight writers of single rows at 3,400 to 4,200 tx/s, PostgreSQL 18 without `fsync` and the reader shared two cores of a busy machine. The fence took turns with and without, twice for 2 s each.
The delay is from the commit until it has passed the fence.

| beside the writes | the session's cores, before | now | p50 in ms, before | now |
|---|---|---|---|---|
| nothing | 0.31, 0.34 | 0.07, 0.06 | 2.1, 2.1 | 1.4, 1.3 |
| 2% rollbacks | 0.32, 0.41 | 0.07, 0.10 | 2.1, 2.4 | 1.3, 1.4 |
| 0.1% writes to an unpublished table | 0.40, 0.30 | 0.07, 0.06 | 2.3, 1.9 | 1.3, 1.3 |
| 10% of those | 0.39, 0.35 | 0.35, 0.33 | 2.3, 2.2 | 2.2, 2.1 |

That version still timed its glances, as below. At `slice` with `history` 2, the final one took turns with ticks each half second, in one run on a busy machine.
The session took 0.10 core against 0.35, and the median commit passed after 3.2 ms against 3.8.

## Wrong guesses

- That a glance should be timed 0.35 ms before the next read, and the fence would then add almost nothing. A trace showed the sender 10 to 50 commits behind each snapshot, which is 0.5 to 2.5 ms.
  A commit waits for the stream to pass a snapshot, so it waits for that too. Glancing right after each read was no slower, 3.0 ms against 3.5, and needs no timer.
- That a census which passes nothing for 3 ms is spoilt. On a host that withheld CPU that happened 20 times a second, and the pauses after it left the primary at 0.24 to 0.27 core.
  Lateness now causes a tick and no pause.

## Trying to break it

Nothing leaked. A build that logged why each look began showed how often a census was under way.

- `-flip-busy NULL` gives `TestAccessIsTakenAndGivenBackBesideWrites` a busy stream. Six guards had ten rounds each, and 60 looks followed a census. Then 55 guards had two rounds each.
- A script hid a secret 15 times each by a prepared transaction, with and without a write, a savepoint, a grant from another database, an asynchronous commit, a setting and a reload,
  and in two ways beside a synchronous standby. It also wrote to new partitions. In these 150 rounds, 92 looks followed a census.
- With unknown IDs ignored, the four kinds whose change has no published write leaked 5 to 13 times. The four with such a write did not, since their long commit record also ends a census.
