# What a node's CPU goes on

Topic: Latency and load

## Problem

The target is two thirds of the engine cores that 4179e33 takes at `slice`. **It is missed:** what was kept saves nothing that three alternating runs can show (1.80 to 2.04 cores, against 1.84 to 2.00).

`perf` on a node that is also the reader, with `--node-cores 4`, found no single cost to remove:

| | share |
|---|---|
| writes to clients' sockets, with the kernel's delivery over loopback. About three in ten are progress alone | 26% |
| windows, and encoding steps | 20% |
| applying commits to the store | 17% |
| reading and decoding the log | 7% |
| Go's scheduler | 7% |
| routing, on three shards | 6% |
| new subscriptions and resumes | 5% |
| the collector | 2% |

No function of ours had 3% by itself, and the top ones wait for memory. So we tried what acts on all of them.

## Options

`slice` on the stand-in, on a 32-core EPYC of family 25 that ran nothing else. The settings of a row took turns each second, and a figure is the median of about
eight seconds. Each column is one run. 4179e33 took 1.98 cores, with a p50 of 3.3 ms.

| the log is read every | cores | p50, ms | cores with two shards and huge pages, on a busier host |
|---|---|---|---|
| 1 ms, each commit passed on at once | 1.96 | 3.3 | 1.69 |
| 1 ms, one batch for each read | 1.97 | 3.3 | 1.65 |
| **2 ms** | 1.79 | 4.6 | 1.57 |
| 2 ms, reading connections' memory ahead | 1.89 | 4.6 | 1.52 |
| 4 ms | 1.65 | 6.7 | 1.42 |

- **2 ms** is the longest that keeps the p50 under 5 ms here. We took it, and then went back to 1 ms: it saved 5 to 10% of
  the cores for 1.3 ms of every delivery, and showed no gain in the p99.
- **One batch for each read** showed nothing. It stays because on PostgreSQL each batch also costs a look at the catalogs, which we did not measure.
- **Reading ahead** showed nothing, and was dropped.
- **Huge pages.** Go never asks for them, so we allocated 16 GiB at the start, advised and freed it, and let the heap grow into it. Side by side on an overloaded
  machine, that took 1.52 cores against 1.60, with a worse p99. The run with huge pages alone did not finish in its time, so the last column does not say which of its
  two changes paid. Not kept, and the first thing to try again.
- **Fewer shards.** On the overloaded machine, two took 1.47 cores against 1.52. One took 1.25 against 1.42, but its p50 was 33 ms against 14.
- **Locking the shards and the store's writer to threads** took 1.47 against 1.42 there.
- **Two edits of one leaf** are spliced instead of packed anew. That was about 1% of the profile, and was not timed.

## Wrong guesses

- We expected wake-ups to be a third of the cost. A quarter as many batches saved a sixth.
- We ran three benchmarks at once to save time. They overloaded the machine, whose own delays then made the batches, and the first comparison of paces showed nothing.
