# A burst to a hot row is routed once

Topic: Latency and load

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

**Problem.** With [inboxes](inboxes.md), a shard made a letter for each commit and watcher before it woke anybody. A bystander behind 20 commits to a row that 4,000 watch
waited five times as long as with lanes.

| option | outcome |
|---|---|
| Lists of letters that grow faster | [No gain](visits.md). |
| Inboxes that fill sooner | Not built. A watcher without seated routes probes the whole log alone. |
| A lasting list for each hot tree, which watchers read at their own pace | Not built. It would also spare a steady hot row its walk of the routes, but needs its own wake-ups and its own bound. |
| **A series for each batch** | Chosen. A router that falls behind has longer batches, so its cost for each commit falls. |

A *spot* is a tree of routes, a rank, and the columns that a change left alone. The first change at a spot makes letters. Later ones in that batch join a list, and
each route gets one letter for that. The owner unfolds it, in its own visit.

| It assumes | Broken on purpose, `TestSeriesGiveEachInboxExactlyItsChanges` |
|---|---|
| Equal spots have the same routes, so the first change has woken all their owners | fails |
| A series ends with its batch, and no tree changes before that | fails for the first half. Full inboxes' routes are now evicted only after it. |
| Unfolding puts changes among the other letters, also those collected earlier | fails |

These are ms in `BenchmarkDelivery` on two cores, as means of 15, in three alternating runs.

| | before | with series |
|---|---|---|
| the bystander | 15.2, 14.2, 17.5 | 4.1, 3.9, 3.8 |
| the last watcher | 79, 75, 83 | 72, 70, 70 |
| 200 narrow commits | 7.3, 5.6, 6.3 | 6.2, 6.1, 6.0 |

In `scale-hot-row-stalls-everyone` the bystander waited 0.1 s, against 0.2 at b3c56ee2, in two alternating runs. Those builds differ in more.

[`TestInterleavedLargeTransactions`](forecast.md#trying-to-break-it) also sends bursts of up to 500 commits to rows that 260 users watch, and found no step missing or wrong. With today's bounds no series filled an inbox there.
A build with tiny bounds filled 56 by series and 520 by letters, and passed too.

**Limit.** Changes with different ranks form no series, as when rows are added to the top of a feed that thousands watch.
