# Computing several visits, and then writing them all

Topic: Latency and load

## Problem

Visits take 1.05 of a node's 2.3 cores at `slice`, and no function but the socket's write has 2% of the profile. That write took 17 µs in the node, against 8 to 10 [in a loop of its own](socket-writes.md).
We guessed that the windows' code and the kernel's push each other out of the processor's caches. We read no counter that would show it.

## Design

A worker computes visits for 100 µs, or 32 of them, and then writes them all. It also writes before it routes, yields or rests. The scopes stay its own meanwhile.
If a visit has to wait, the worker's successor takes the others over. The cost is that a visit which proves long holds up about seven users, for at most its slice of 2 ms.

## Measured

`slice` on PostgreSQL 18 by the manual's method, for 81 s, unaudited, with the update every 4 s. The variants took turns each second, and the host withheld 64 CPU-seconds.
These are medians of 51 to 61 spans of 0.2 s without an update or a collection. [The tracer](slowest-per-cent.md#the-method) had the switch added.

| writes after | visits in a cohort | computing, µs a visit | writing | the node's cores | p50, ms | from the update's routing to its last delivery, ms |
|---|--:|--:|--:|--:|--:|---|
| each visit, in two sets of turns | 1 | 13.3, 13.4 | 17.1, 16.9 | 2.41, 2.34 | 3.2, 3.4 | 95 to 177, median 124 |
| **100 µs** | 7.3 | 11.9 | 15.5 | 2.34 | 3.3 | 124, 125, 133 |
| that, and a worker is woken for 40 visits in place of 16 | 7.4 | 12.1 | 15.4 | 2.30 | 3.4 | 114 to 132, median 127 |
| 300 µs | 12.6 | 11.6 | 15.0 | 2.27 | 3.5 | 114, 121, 163 |

**A visit costs a tenth less, where we had hoped for a third.** The node's cores differ by no more than two sets of the same variant do, and **the update's last delivery shows no gain.**
On the stand-in, at 15,000 and 17,000 tx/s, a visit cost 4 to 6% less. Longer cohorts and fewer workers raise the median, so neither was kept.

Two earlier runs on shared cores showed nothing. The node waited 3 s a second for a core there, and its batches were seven times the usual size.

## What is left of a write

These are shares of the kernel's `send`, in one profile over loopback.

| the receiver's side, up to its queue | waking the client | its acknowledgement, both ways | our own side |
|--:|--:|--:|--:|
| about 30% | 12% | about 17% | about 40% |

Only the last is the node's on a real network, and no option of the socket shortens it: the congestion control has 1%.
