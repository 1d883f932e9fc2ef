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

That missed the aim of 50 ms, and the bulk update's own commit was no faster.

## The waiters

A log of each round, at 10,000 tx/s on busy cores, showed two losses.

| what it showed | change |
|---|---|
| While the update was open, a census began at every calm tick, could not excuse the waiters, and gave up after 9 to 37 ms. | None begins beside one that has waited through three ticks. |
| At the commit, 180 waiters woke and counted as lingering. They were searched for, which took 61 ms, though they would have ended sooner. | Ticks count from the last wait. Nothing is searched while fewer hold up the first commit than at the round before. |

With both, and the cheaper search below, **the p99 was 48 ms,** in one unaudited run of 65 s from which the host withheld 2 CPU-seconds. They were not timed apart. The update passed the fence after 31, 38 and 47 ms.

| ms after the update's commit | 12 | 16 | 39 | 46 |
|---|---|---|---|---|
| in the mean of those three, it was | sent | read | past the fence | applied |

What is left in the fence is the waiters' own work. Up to 350 wake at once, the tick among them took 24 ms, and the last had ended after about 45. So we did not give glances the list of waiters.
That a waiter cannot commit before the update would spare that time, but is untrue: it may catch a lock's timeout in a savepoint.

## Beside a job that computes

| change | gain |
|---|---|
| The commit at the very end of the log waited for all that ran, so it took a heartbeat, which took a search and then another heartbeat. One that has been searched for at that position no longer counts. | not timed alone |
| Functions and collations were probed name by name, 3,800 times. They are now tried 32 at a time, and not at all if their index has no dead row. | Collations take 0.2 ms. Functions still take 5 if one has a dead row. |
| A scan that found rows was repeated, to rule out those that it had just cleared. One that finds what the last search did is not. | not timed alone |
| A condition that lets the search for replaced rows skip early | None, since PostgreSQL already did. Dropped. |

The median is now 36 ms beside a batch job and 39 beside a refresh, against 3 alone, in one run of each on a quiet machine. **So both checks, which allow 15 ms more, still fail.**
A search takes about 13 ms: 2.7 for replaced rows, 1.7 to start the large statement, and the rest in its parts. With twice that as rest, 20 commits a second and the heartbeats fill the session.
Without the rest the checks might pass, for over a third of one of the primary's cores. We did not try that.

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
