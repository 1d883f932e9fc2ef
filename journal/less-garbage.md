# Less garbage, and cheaper visits

Topic: Latency and load

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

**Problem.** At `slice`, [a bulk update and the burst after it](after-a-bulk-update.md) fill four cores in any order. On [many machines](peak-on-many-machines.md), marking sets the tail.
So only less work can help. A reader now makes a quarter less garbage, and windows take 5% less for a wide commit. **Neither shows in the p99 or in the node's cores.**

## The costs in order

One profile of e2affe79, for 39 s: `slice` with `history=2` on the stand-in, at 7,000 tx/s, with everything on three cores. The node used 0.73 of one. It was not audited.

| | share of the CPU | against [its floor](visits.md) |
|---|---|---|
| the kernel's `send` | 38% | at it. In a second profile, half of that was the loopback's receiving side, and `bbr_main` a hundredth. |
| applying commits | 10% | 11 µs a commit, against 4 |
| requests and resumes | 9% | 66 ms a second, against 50 |
| windows | 8% | 4.2 µs a delivery, against 2 |
| routing, with the sweep for idle connections | 5% | 5.5 µs a commit, against 2 |
| reading and decoding | 4% | 4.4 µs a commit, against 2 |
| touching huge pages; marking | 2% each | |

It allocated 825 MB. Finishing a decoded commit made 24% of that, and nothing else over 5%.

## Small commits are used again

A reader made each commit's messages, entry and list of ops, encoded them a few milliseconds later, and dropped them. Now `Stream.Recycle` takes them back after that.

| `BenchmarkDecoder`, a commit of two rows, three alternating runs | bytes | allocations | µs |
|---|---|---|---|
| before | 1,232 | 6 | 2.58, 2.17, 2.58 |
| after | 224 | 2 | 2.05, 1.86, 2.03 |

One more run of that node allocated 623 MB. Its decoder took 0.79 s against 0.63, so the saving in time may not survive the hand-over between cores. We kept it for the rarer cycles. Followers gain nothing.

It assumes that nothing keeps an entry, its list of ops or a part of its messages once `chain.NewRun` has returned.

- Heartbeats and catalogs keep parts of their messages, so their commits are never used again. Nor is one of over 1 KiB.
- A part keeps its list of ops, and a column's large default can make one from a short message. Such a commit is left to the collector.
- Recycling clears the memory, so that any other holder fails at once, and the race detector sees it.
- Rows are still ordinary memory. They are what is left of the garbage, but everything relies on a row never changing.

A commit that waits after the fence now takes about 600 bytes more, as it already did before the fence.

## Wide visits

`BenchmarkShare`'s users got 36 foreseen updates of a third of the open jobs, on huge pages and with the cache flushed. The variants took turns user by user, in one process.
A delivery took 8.5 to 11.6 µs, by the hour. These are each update's time against the old code's: the median, and the quartiles.

| | time | kept |
|---|---|---|
| A recent copy is compared only if its original had the same address | 0.98; 0.95 to 1.00 | yes |
| A map that only picks columns copies their cells | 0.99; 0.96 to 1.02 | yes |
| A join asks for its groups and cells at once | 0.99; 0.97 to 1.01 | yes |
| **Those three** | **0.95; 0.94 to 0.97** | |
| A source prefetches its rows, in place of loading them | 1.01 | no |
| A limit prefetches its rows | 1.00 | no |
| A stretch's hits are prefetched | 0.99 | no |
| Digests are searched without branches | 1.00 | no |
| All seven | 0.95; 0.94 to 0.97 | |

We had expected cache misses. But no line has 3% of that time, and most of it is the work on each row.

## Other visits

- The sweep now prefetches the scopes that are due a progress record. `scope.owe` took 0.25 s before and 0.08 after, in one profile each.
- Prefetching the next visit's scope during this one gained under 1%, and is left out. The ways took turns within one node. A visit took 22 µs, and one for progress alone 14.5.

## Marking: nothing gained

We had meant to give a leaf its key and row inline, and to drop its pointers back to the set. To bound that gain first, we cleared those fields in a live `BenchmarkShare`, after 120,000 commits, and timed three cycles each.

| cleared, each with those above | objects, millions | CPU of a cycle, ms |
|---|---|---|
| nothing | 1.11 | 236 to 248 |
| joins' maps of groups, and the rows of 77,000 leaves | 1.04 | 208 to 265 |
| twelve more pointers of each leaf, and the sets' lists of scanners | 1.02 | 193 to 253 |
| the maps of cells, with their keys | 0.92 | 212 to 234 |
| all windows | 0.18 | 40 to 42 |

**Even that, which no real layout could reach, saves about a tenth.** So we built none. Pointers to an object's own span or its neighbours seem to cost little, and a count of pointers misleads.

The older collector (`GOEXPERIMENT=nogreenteagc`) took 280 to 315 ms for such a heap, against 156 to 241.

## Profile-guided builds: nothing gained

The profile was the one above, so of the very workload. The builds ran side by side on a core each, three times, on a busy machine.

| µs | plain | guided |
|---|---|---|
| an ordinary delivery, in `BenchmarkShare` | 4.1, 4.2, 3.7 | 3.9, 2.9, 3.9 |
| a bulk update's | 11.2, 11.7, 10.6 | 11.8, 7.7, 12.3 |
| opening a window | 75, 75, 73 | 78, 72, 47 |
| a commit in the store's `BenchmarkBatch` | 5.9, 4.6, 6.0 | 6.0, 6.0, 6.4 |
| decoding two rows, by turns | 2.58, 2.17, 2.58 | 2.40, 2.03, 2.37 |

Only decoding gained each time, by 7%. A `default.pgo` compiles every package again, which took 4 CPU-minutes. The README's first command would pay that, and CI for each way that it builds the program.
So we tried no profile of several workloads.

## At `slice`

On PostgreSQL 18, with one node of 4 cores, for 65 s each. The builds differed only by the changes kept here. All runs were audited, with nothing wrong or reset.
The host withheld so much that only the last two were valid.

| in this order | CPU-seconds withheld | engine cores | p99, ms | stale marks | peak memory, MB |
|---|---|---|---|---|---|
| without | 353 | 2.05 | 548 | 3,956 | 4,728 |
| with | 587 | 2.11 | 778 | 2,549 | 4,630 |
| without | 690 | 1.89 | 427 | 0 | 4,853 |
| with | 756 | 1.93 | 737 | 10,687 | 4,544 |
| without | 630 | 1.90 | 767 | 8,920 | 4,549 |
| with | 404 | 1.99 | 165 | 0 | 4,564 |

**The new build used 2 to 5% more in each pair,** where we had expected about 3% less. One build's runs differ by 8%, so a quiet host must decide that.

Two thirds of the cores is out of reach of local changes. What is left is fewer writes: [progress alone](socket-writes.md) is 10,500 visits a second, or 0.15 core, and a promise fixes its rate.
