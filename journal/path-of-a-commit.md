# From a commit to the engine

Topic: Following PostgreSQL

## Problem

At `slice` the p99 was 50 ms on PostgreSQL and 20 on the stand-in. Nothing showed where the rest arose, so nodes now time each stage, and `bench` reports that.

All runs here are of `slice` with `history` 2 on PostgreSQL 18, with one node of 4 cores. They had 16 cores of a machine whose other 16 were busy, and its host withheld up to half a core.
The first was the quietest. Times are ms after the commit.

| | p50 | p99 | the 40,000 rows, mean of two |
|---|---|---|---|
| sent | 0.9 | 7.5 | 7.6 |
| read | 1.7 | 15.1 | 15.0 |
| decoded | 1.8 | 15.3 | 15.9 |
| fenced | 3.4 | 16.9 | 16.6 |
| logged | 3.4 | 17.0 | 18.8 |
| applied | 3.8 | 20.7 | 38.7 |
| advanced | 3.9 | 20.9 | 40.9 |
| at the client | 5.4 | 47.3 | |

So there were three costs of ours: [the fence](census.md) in the median, holding reads back in the p99, and `Apply` for the large commit.

## Applying the large commit

We expected the indexes to be most of it. Timers inside `Apply` gave them 1 ms. Listing keys for [the image](image-as-checkpoint.md) took 2 to 15, since it read each *old* row, one cache miss after another.

`BenchmarkStagedBulk` empties the caches between `Stage` and `Apply`. On two cores, three alternating runs each:

| | ms |
|---|---|
| before | 29.7, 24.6, 21.6 |
| keys from the new rows, versions prefetched, empty slabs made ahead, and no vacuum in the commit | 12.2, 11.0, 10.6 |
| **and new rows copied into loose slabs while the transaction is open** | 9.9, 10.0, 8.5 |
| and keys listed on every core, not kept | 10.2, 10.7, 8.2 |

By the profiles, the keys alone fell from 11.8 ms to 0.4, and writing versions from 10 to 6. Loose slabs also let [the forecast](forecast.md) compare rows by their addresses.

A loose slab assumes that a row's header names no version until its commit, and that [only one commit uses it](staged-commit.md). Rows of failed guesses and of other transactions
are then waste like any other, and a test moves the rows out of such slabs.

A large commit's vacuum used to fall on the commits right behind it, a sixteenth on each. In the benchmark one such round took 4 ms. It is now spread over about a second.
Slabs are compacted only after a minute or more of `slice`, so no run here shows that gain.

A block of an open transaction is now passed on in pieces of 32 KiB, and not 128, so less is left to decode and stage at the commit. That was not timed by itself.

## Holding reads back

The large update is open for 2.5% of the time, and [every commit was held for 8 ms](sender-headroom.md) meanwhile. That alone put the p99 over 10 ms.
Bare readers ran side by side, each with its own slot, with the update every 3 or 4 s. These are the ordinary commits while it arrived. Compare only within a row.

| hold | p50, p90, p99 in ms | against | |
|---|---|---|---|
| none | 23, 107, 126 | 8 ms, with blocks of 64 kB | 13, 31, 47 |
| 3 ms | 8.2, 23, 56 | 8 ms | 13, 41, 71 |
| **2 ms and a quarter of the sender's lateness, up to 8** | 8.2, 20, 50 | 8 ms | 12, 24, 45 |
| 2 ms | 11, 44, 62 | the row above | 11, 27, 41 |

Windows of 2 and 4 KiB saved the sender 0.1 core, but none was quicker, and two of six such readers got no data. We did not look for the cause.

What is left is the sender itself. It takes half of its core between updates, 60% of that in `send`, and falls 5 to 50 ms behind during one.

## Smaller things

- A growing transaction asked for a heartbeat at each batch, so a first result could wait 5 ms for the next, just when commits were slowest. It now asks after 3 ms without a commit. Not timed.
- Decoding two rows makes six allocations and not nine, and reads a field in one step. `BenchmarkDecoder` took 2.2, 1.8 and 1.7 µs against 2.5, 2.3 and 1.8, and for 40,000 rows 26, 17 and 17 ms against 30, 22 and 23.

## Where it stands

**No gain from commit to client is shown, and the targets are not: 12 ms for the large commit, a p50 of 4 ms, and 15 ms for a first result.**
The one audited run with all of this had none of 142,441 results wrong, and no reset. But its host withheld 1.1 cores, and it does not count: even `sent` had a p50 of 2.7 ms, three times the first run's.

With the update every 3 s on such a host, it took 9 to 11 ms from the start of its batch to the end of `Advance` at best, and over 20 at worst. By arithmetic a quiet host would give about 18 in all:
5 for the sender, 2.5 for the hold, 1.5 for the fence and 9 for that.

| next | what it might give |
|---|---|
| List the image's keys while the transaction is open, and join no ops at its commit. | About 2.5 ms of the 9. |
| Blocks of 64 kB in place of 256. | Side by side, once, the p90 beside the update was 37 ms against 61. But more transactions would be sent early, and each such commit drops all guesses. |
| Take a settled glance as a proof of freshness. It shows that the stream has all that was visible. | A first result would need no heartbeat on a busy primary. Its p99 is still that of the stream. |
| Find why the commits behind one large update in ten were read on time, and then waited 60 ms in the fence. | A guess is a look after autovacuum's `ANALYZE`. |
| Read every 0.5 ms, and not every 1. | Taking turns in one run, the median was advanced after 2.5 ms against 3.5, for 1.60 cores against 1.46. We kept 1 ms for the cores. |

Three last runs were to repeat that and the sizes of blocks, and to time an idle follower. None counts: the primary missed its rate in each, and in two the host was seen to withhold 3.5 and 7 cores.
The follower took 0.32 and 0.35 core in two seconds of its run, as it did before, where the target is 0.2. Nothing here touched its hand-overs.
