# A reader without clients

## Problem

Each second's p99 showed three kinds of tail at the peak: the 40,000-row transaction, one node's collection, and the reader's collection. In the last, all nodes were late together.

With a node's share of users, the reader took 1.5 to 1.7 cores and made 43 MB of garbage a second. Its cycle came every 55 s, and marked for 0.7 to 2.7 s. Its own
clients then waited up to 1.2 s, and every other node had a p99 of 80 to 170 ms. That is 2 to 4% of the time, so it alone set the p99.

The machine is full meanwhile. Of four cores, the network takes about one, the node's usual work 1.3, marking 0.7 and the write barrier 0.4.

## Options

| option | outcome |
|---|---|
| Less garbage in the decoder | Not built. It is 12 MB a second, so cycles would be a quarter rarer and as long. |
| `GOGC=150`, so that only Go's gentler two-minute cycle runs | On five of 20 nodes, whose seconds of marking were as late as the others'. |
| `GOMAXPROCS=3` and two shards | The same. |
| A random `GOGC` from 80 to 100, so that nodes do not collect together | Marking took as long. It was landed, and taken out again. |
| Collect only at a limit of memory | Not tried. Three times fewer cycles would take 11 GiB, against a target of 5. |
| **The reader sends its clients away** | It takes 0.7 to 0.95 cores, and marks for 0.08 to 0.2 s. |

The first run on 20 nodes with that had a p99 of 82 ms. No second of it had all nodes late, apart from the large transaction's, which made 87% of the tail.
We did not run that build without it. A later run with an older reader that kept its clients had 670 ms, but on hosts that had become busier.

It starts at 11 nodes, where each of the others gets a tenth more. A node says that it has room for the reader's clients without asking the other nodes for theirs. Otherwise
the few newcomers that the reader always has would keep all nodes evening out small differences.

## The relay

A node that feeds others passes its collections on to them. [A flat relay had gained nothing](relay-shape.md), with a reader that was already the busiest node. One without clients now feeds up to
24 nodes itself, for about 0.03 cores. The median second's p99 was 29 ms that way, and 31 ms in a run with two levels. That is within the noise, so the choice rests on the reasoning.

## The large transaction

On 19 nodes with 13,000 users each, in ms after its commit, less the usual way to the node:

| received | joined | in the store | routed | the last step written | p99 at the clients in that second |
|---|---|---|---|---|---|
| 4 to 15 | 10 to 25 | 30 to 80 | 40 to 110 | 70 to 235 | 100 to 250 |

Touching memory ahead then took 12 ms from the store's part. The tunnel stays at a full core for 100 ms after the node has finished.

So we tried putting off progress for 250 ms after a wide commit, which is three in ten packets. Taking turns over ten transactions, the median node's p99 was 180 to 238 ms with it and 188 to 238 without.
It would also have cost a quarter of the margin before a result is marked stale, and was dropped.

## What it costs

The final runs were on busy hosts, and do not show the gain in the p99. They show a price. When 4 of 17 nodes were killed, the other followers reached their limit of connections while the reader
went on sending its clients away, and users waited 21 to 28 s at p99. We did not run that fault without it. The reader now takes a share while two nodes or more are missing. That has only a unit test.
