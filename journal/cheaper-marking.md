# Cheaper marking

Topic: Latency and load

**Problem.** [At the peak](where-the-time-goes.md), each node marks for 1.6 s every 92 s, has no core to spare for it, and falls seconds behind.

**A cycle now follows no pointer to a leaf, and a node makes 5 to 10% less garbage. It is still not harmless on a full machine.** The peak has not been run again.
Packages have since [changed the collector itself](marking-in-turns.md), which this entry took for impossible.

## Where a cycle's time goes

These are from the profiles of the peak's nodes, added up.

| | CPU-seconds | |
|---|--:|---|
| marking | 21.5 | Three fifths of it are two loads for each pointer: its span's size class, or the record of a large object's span. |
| write barriers | 15 | The same two loads, in whoever writes a pointer meanwhile. No line has 3%. The store has a third, and windows a fifth. |

**We had counted marking as one core. With its barriers it is 1.7,** for as long as it lasts. The barriers alone are most of what those nodes had to spare.

Go's marker waits for each of those loads in turn. So its floor is one trip to memory for each pointer that leaves its page, unless many lead to the same object. We call those *cold*.
A heap dump had 2.1 million objects, 7.1 million pointers and 3.9 million cold ones, which at 100 ns is 0.4 CPU-seconds. Its cycles took 1.0, on a machine with three times more work than cores.
On a quiet one, with all four cores marking, a cycle at `slice` takes 0.6 to 0.7. So the marker is within twice its floor, and we cannot change it. Only fewer pointers help.

That dump was of `slice` with `history=3` and TLS, on the stand-in, after 80 s at 8,000 tx/s. Owners are from allocations, sampled every 2 KiB.

| owner | objects, thousands | cold pointers, thousands | |
|---|--:|--:|---|
| windows | 743 | 1,511 | Cells have 400, and each other kind under 200. |
| the engine's sessions, scopes and subscriptions | 182 | 588 | |
| connections, with TLS and tokens | 685 | 646 | |
| indexes | 14 | 391 | Nearly all to leaves. The peak has over three times the rows. |
| the store | 47 | 370 | 320 are the rows of three bulk updates in the log. Versions and slots have none. |
| routes and the log | 109 | 217 | |
| rows that windows keep | 168 | 0 | |

Stacks do not count, since an idle connection has no goroutine. By its heap profile the peak had about 2 million more pointers to rows: idle summaries kept a minute of changes alive, which was fixed just before this dump.

Seven tenths of the cold pointers are each user's own 140 or so objects, and no kind of those has over a tenth. [An earlier trial](less-garbage.md#marking-nothing-gained) bounded what a new layout of cells could save at a tenth, so we built none.

## Leaves of indexes

Each of an index's lowest nodes had a pointer to each of its leaves. Now an arena keeps its chunks alive, and nodes hold addresses that the collector does not follow.
This rebuilds [work that never landed](collector.md#what-is-marked-now). Prefetching also keeps its nodes on the stack, which removes a twentieth of the barriers.

Since then, a tree that shrinks has come to move its leaves and drop its chunks. A reader may be in a node that has left the tree, and still has the old addresses. So dropped chunks now wait
for their readers, as leaves do. The tests watch leaves through weak pointers, and five planted bugs each failed them.

In a second dump, the indexes had 22,000 cold pointers for 391,000. In `BenchmarkMarking`, a whole cycle with 5 million keys took 39, 40 and 55 ms before, and 28, 21 and 36 after, alternating on one busy core.
**At `slice` it did not show:** with a hog, marking took 0.76 to 1.06 s before and 0.81 to 0.97 after, on a busier host.

## Garbage

No function of ours makes over 7% of a follower's garbage, and TLS handshakes make 14%. Four had a local fix. The shares are from a profile of the peak.

| | share | now |
|---|--:|---|
| A read's set of the rows that it has given, in case it must start again | 3.7% | A list that is used again, and becomes a set only then |
| The chunks of the store's queues | 2.6% | Used again |
| A decompressor for each large batch | 2.4% | Pooled |
| A summary's sample rows | 1.0% | Made on the stack |

On a reader at 8,000 tx/s, which decompresses little, the four fell from 75 MB to 14 in about 53 s, of 1,257 MB in all. A follower was not measured again.

The largest that are left are the log's frames, its unpacked commits and the rows themselves, at 6% each. Readers keep those without a lock or a count, so using them again could give a wrong answer.

## Neither thin nor quick marking helps

We had meant to spread marking so thinly that deliveries keep their cores. But barriers last as long as marking does, so that makes the total larger. We did not try it, since Go does not allow it: a quarter of its processors mark
whatever else waits, and their number cannot change amid a cycle. Lowering the marking thread's priority could not be undone without privileges.

So we tried the opposite. While the applier waits, nothing is delivered, every core marks, and few barriers run. We call that a *sprint*.

One run of `slice` on PostgreSQL 18 forced a cycle every 4 s, in each way by turns. A hog took a share of each of the node's four cores. It was not audited, and the host withheld 67 CPU-seconds.
These are thousands of deliveries over 20 ms, for each cycle. The node makes 39,000 a second, and those near a bulk update are left out.

| hog | no cycle | as Go has it | always sprint | sprint once 25 ms late |
|---|---|---|---|---|
| none | 0 0 0 5 0 | 0 1 0 0 2 1 | 9 10 10 11 | 2 0 0 2 12 |
| 14% | 19 0 1 0 6 | 36 57 40 49 46 | 29 52 24 32 23 33 | 40 33 35 27 36 22 |
| 33% | 5 10 6 49 0 8 | 97 76 110 75 105 | 130 71 55 68 128 | 72 126 70 80 85 |

**A cycle is free while a node has cores to spare, and taking 14% away makes a second of deliveries late.** Always sprinting harms the first kind of node. The last way looked 30% better at 14%, so we built it properly, as c378a4a9.
It needs no private function: the collector's count of stops moves when a cycle begins, and its count of cycles when it ends.

We ran that twice on the stand-in, with `history=3` at 18,000 tx/s and a hog of 33%, on a busy machine. The second run was audited, with none of 212,854 results wrong. These are medians of 5 to 9 cycles, without and with the sprint.

| | thousands over 20 ms | thousands over 100 ms | p99 of those 4 s, ms |
|---|---|---|---|
| the trial above, 14% | 46, 34 | 21, 20 | 397, 474 |
| the trial above, 33% | 97, 80 | 64, 64 | 1,440, 1,267 |
| stand-in, first run | 39, 21 | 17, 13 | 332, 356 |
| stand-in, second run | 25, 23 | 6, 12 | 181, 322 |

**Fewer deliveries are late, but as many are very late, and those set the p99.** So it is not in the tree. We had judged the first trial by its first column alone.
The first stand-in run also had a hog of 14%. Other work put that half 20 s behind in both ways, so it shows nothing.

## What is left

- **The rows of bulk updates in the log** are 7 to 8% of the cold pointers. Packing them would cost each resume that spans one a copy and a search of 40,000 changes.
- **Nodes still collect together,** since they sign their users in together. Spreading them would spare users a second late node, but make no fewer deliveries late. One machine cannot show that, so it is not built.
- **A checkpoint could rest while marking lasts.** c378a4a9 has that too. It meets too few cycles for these runs to judge.
- **A late node serves its oldest visit first,** so a small lack of cores makes everyone late. Serving the newest would make fewer late, and those later. It is untried.
- **More memory makes cycles rarer,** but Go starts one every two minutes anyway, so `GOGC=200` gains at most a quarter at the peak.
