# Drafting a large commit while it is open

Topic: Latency and load

*From commit 1015f4a9, which never landed. Its drafts were [built again in another way](staged-commit.md).*

## Problem

At `slice`, the engine had the 40,000-row update 26 to 33 ms after its commit, where PostgreSQL needs about 5. Every later commit waits for that.
We cut a profile with timestamps at each update's commit. On the goroutine that applies commits, the mean of five updates was:

| | ms |
|---|---|
| while it was open: grouping for [the forecast](forecast.md), and staging | 74 and 37 |
| after its commit: what was left of those | 8 |
| joining the ops, listing them in a draft, and copying the guesses there | 3.0, 2.1 and 2.2 |
| writing versions, and listing keys for the image | 3.7 and 3.3 |
| checking the forecast | 2.6 |

Most of those passes copy pointers, so a collection made them far slower: applying took 12 to 14 ms for three updates, and 33 and 38 for two.

Unless stated, runs are of `slice` with `history` 2 and the update every 2 or 4 s, on PostgreSQL 18. The node had 4 of 13 cores on a busy machine.
The primary could not hold 20,000 tx/s there, so they are at 8,000 to 17,000.

## Each change by itself

| change | gain |
|---|---|
| The stage keeps each table's draft and keys ready. The commit checks headers on every core and takes them, and no ops are joined. | `BenchmarkStagedBulk` on three cores: 14.2 and 15.7 ms, against 9.3 and 8.9. |
| A bit for each slot replaces the map of claimed rows, buffers are reused, and a part's lookups overlap. | With the row above, it allocates 12 MiB against 23. Staging takes 49 and 51 ms against 80 and 83. |
| A row is scanned in one pass, and a lookup starts at the leaf that was prefetched. | Staging takes 39 and 40 ms. |
| The forecast groups on another goroutine. | 11 ms of it are left on the one that applies, against 74. |
| A forecast outlasts 32 commits to its rows. | Not timed. Guesses skip the fence, so they can overtake a commit to one of their rows. That used to end the forecast. |
| A draft of one op takes the change that `Prefetch` found. | With the third row, netting on a follower at 14,000 tx/s took 6 ms a second against 34, and all that applies 188 against 211. |
| The commonest types go straight to their parsers. | `BenchmarkDecoder`: 3.0, 3.2 and 2.8 µs for two rows, against 5.2, 5.8 and 5.9. |
| The log's socket is in no epoll set unless a read waits. `SO_RCVLOWAT` had not kept it silent. | Go's poller took 46 ms a second against 80. The sender's wake-ups fell by over half, but its `send` cost the same in all. One pair of runs. |
| Glances do not count against [a census](census.md) while the first commit is not yet visible. | On a primary that was short of cores, 1,460 of 1,982 ticks had followed four idle glances. In one pair, the p99 past the fence was 45 ms against 106. |
| A keepalive wakes the fence only with the commits of its read. | That call had taken 12 ms a second. Not timed again. |

These showed nothing. Prefetching groups in the forecast: 77 ms for an update on its own goroutine, against 66 in another run without. Splicing a leaf without the tree's list of tasks: 60 ms a second either way.

## What it assumes

- A guess holds while its old row's header names a version, and its view is the current one. That goes for `Prefetch` too.
- No two guesses have one slot. A slot stays claimed until the stage ends, also if its row has gone, which only costs time.
- A staged table is taken whole only if the commit has all its guesses, and none has lost its effect. Otherwise its changes are picked one by one.

We removed each of those checks but that of the view. `TestStagingChangesNoOutcome`, `TestPrefetchChangesNoOutcome` or the test of loose slabs failed each time.

`TestWideCommitsAmidFaults` failed once on PostgreSQL, with 27 faults. The five that it printed were resets for expired history, and deliveries were up to 15 s late.
It needs four cores to itself, and had three that a linter also used. On those three alone it passed once with these changes, and once without. We take that for starvation, and have not proved it.

## Where it stands

One audited run at 8,000 tx/s, on a quiet host, had none of 41,593 results wrong. Its three updates were sent after 5.2 ms, read after 8.2, past the fence after 9.2, and **with the engine after 15.3. The aim of 12 is missed.**
Of our 10 ms, 3 are the hold, and about 3 are the cache misses of writing versions.

Two unaudited pairs ran at the whole of `slice` on an idle machine of 32 cores, with the update every 4 s, and with the paces below taking turns.
A fault in our script kept the stages of only each run's last update.

| | b3c56ee2 | now |
|---|---|---|
| that update, from logged to advanced, ms | 20, 48 | 6, 8 |
| other commits while it was open, from the fence to advanced, p99 | 16, 50 | 2.2, 2.7 |
| the same from their commits until they were sent | 83, 79 | 22, 8 |
| all deliveries, p50 | 10.9, 4.9 | 4.3, 5.3 |
| all deliveries, p99, which at this pace is the updates' own | 243, 215 | 164, 277 |
| cores | 2.29, 2.34 | 2.05, 2.26 |

The host withheld 63 CPU-seconds from the first old run. The third row varies that much between updates, and is no gain of ours. **No gain in the p50 or the p99 is shown.**

**A follower with no users still takes 0.33 core.** Tables are 0.17 of that, the scheduler 0.05 and touching huge pages 0.03. A fifth of the tables' share is splitting leaves, which a copy leaves full.
Loading them emptier would flatter short runs, and do nothing for an older node, so we did not.

## While the update is open

What delays other commits then is PostgreSQL's sender. It takes 0.5 core between updates and 0.7 to 0.9 during one, and its lateness can grow for as long as that lasts.
Decoding the update's records takes it 73 ms even if none is published, nearly half in a `recv` for each record.

Bare readers ran side by side at 12,000 tx/s. They shared two cores with a node, which probably hurt the small windows most. Compare only within a row.

| | the sender's cores | p50 and p90, ms | against today's |
|---|---|---|---|
| a hold that grows four times as fast | 0.71 | 12, 51 | 0.75; 10, 44 |
| binary output | 0.71 | 8, 46 | the same |
| a window of 8 KiB | 0.70 | 29, 138 | the same |
| a hold of at least 5 ms | 0.67 | 17, 98 | 0.72; 19, 99 |
| a window of 4 KiB | 0.51 | 255, 424 | the same |
| blocks of 64 kB | 0.72 | 11, 55 | the same |

One more run gave the readers cores of their own, for 56 s at 11,000 tx/s. Two of them read as we do today, which shows the noise.

| | others meanwhile: p50, p90, p99 | the update: p50, p90 |
|---|---|---|
| today | 7.6, 31, 49; and 7.5, 32, 50 | 11.3, 17.5; and 10.5, 17.5 |
| a window of 32 KiB | 7.5, 28, 43 | 11.4, 18.5 |
| blocks of 64 kB | 5.7, 31, 46 | **6.4, 13.4** |

So no way of reading removes the tail. **Smaller blocks would gain about 4.5 ms for the update, and we did not take them.** That limit is for all open transactions together.
A few hundred that wait for the update's locks could fill it, and one of those that is then sent early would end the stage at its commit. The stage must first outlast that.

## Ordinary seconds

In the two new runs above, the median commit was sent after 1.1 ms. Reading added 0.4, the fence 0.9 and applying 0.4. The p99 was 3.0 and 3.5 ms when sent, and 6.4 and 8.8 at the engine.

These paces took turns in the audited run, for about 1.5 s each in all. We kept the first, for the cores.

| reads; glances, every | p50 at the engine, ms | cores |
|---|---|---|
| 1 ms; 1 ms | 2.2 | 1.22 to 1.32 |
| 0.5 ms; 1 ms | 1.75 | 1.34 |
| 0.7 ms; 0.7 ms | 1.8 | 1.40 |
| 0.5 ms; 0.5 ms | 1.45 | 1.50 |

**New segments of PostgreSQL's log delay the commits themselves,** with no node there. `pgbench` wrote 15 MB a second on three cores and a shared disk, twice for 5 s:

| segments | its p99, ms |
|---|---|
| new | 103, 47 |
| new, with `wal_init_zero` off | 520, 433 |
| recycled | 33, 13 |

We had expected `wal_init_zero` to be the remedy. Only a checkpoint recycles segments, and the benchmark's settings keep those out of a run.

## Not done

- A look after autovacuum stops every commit for 6 to 57 ms, and came up to five times in a row.
- An insert or a change of key still makes its table be netted at the commit. Edits of indexes are always made then.
- Any commit with parts ends the stage for all open transactions.
