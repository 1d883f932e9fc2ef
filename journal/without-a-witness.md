# Commits beside open transactions, without the physical log

Topic: Following PostgreSQL

## Problem

Without [a witness](the-witness.md), a commit waits until each transaction beside it is shown to have logged no migration before it. At `slice` the bulk update and all who wait for its rows took a search of the sessions and of the catalogs for each batch.

## What excuses a transaction now

| it | proof | cost |
|---|---|---|
| is being sent early | The stream ends it at its place in the log, even if it has no published row. So it is open at each commit before that. | none |
| waits for a lock | The tick's own list of locks. | none |
| is idle or at a known wait | Its session, once it has outlasted three ticks. | one round trip, in place of two |
| has changed only tables that nobody is served from | None. Those are doubted at once, in place of after 0.5 s. That can reset only a handler. | a search of the catalogs |
| computes | A search of the catalogs. One that was searched before no longer waits 10 ms first. | 13 ms, and twice that as rest |

An earlier prototype excused only the first sort, and gained nothing, since the waiters still lingered.

## Measured

With `max_wal_senders = 3`. The first rows are three alternate, unaudited runs of 45 s on the bench machine, of 119d2c5e and 384e6774. The others are one run each of the shared checks, on busy cores.

| ms | before | now |
|---|--:|--:|
| p99 at `slice` | 130, 119, 108 | 78, 80, 77 |
| its median | 6.1, 5.6, 5.8 | 5.0, 4.7, 5.0 |
| p99 of a first result | 125, 119, 115 | 35, 42, 38 |
| the bulk update's commit, until past the fence | 82, 67, 61 | **66, 77, 96** |
| median beside a refresh | 343 | 52 |
| median beside a batch job | 57 | 53 |

**The aim of 50 ms is missed,** and the bulk update's own commit is no faster, or slower. It reaches the reader after 9 ms. We did not trace the rest. Its waiters all wake then, a tick [can take 50 ms](a-dammed-stream.md), and they count as lingering, so they are searched for too.
The next things to try are to count their ticks from their last wait, and to keep the census alive by giving its glances the list of waiters.

## Options for one that computes

All are judged by reasoning.

| sign that it has not committed a change | why not |
|---|---|
| It holds a snapshot | Under `REPEATABLE READ` it does until after its commit record. |
| It has no lock of DDL | `GRANT` and `CREATE FUNCTION` keep none. |
| `pg_xact_status`, or its commit time | Both are set after the record. |
| `pg_get_wal_stats` of `pg_walinspect`, for writes to a catalog since the last search | It would be sound. But it takes an extension that the setup would have to install, and a privilege that owners lack. Not tried. |

## A wrong step

A transaction that is doubted for unserved tables may later change a served one, and should then be waited for. At first we asked the present doubt whether that had been given up on, and a search of the log began after the doubted commit.
An existing test found it. Each transaction now remembers that, and a doubted one has no known position. Another test then found [an older fault](bugs/fence-search-skips-split-commit.md) of that search.
