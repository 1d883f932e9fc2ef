# Where the heap is, and what a collection costs

Topic: Latency and load

**Question.** Which objects make marking slow, and how late does it make users? This is a survey of 720cfd48, before
[inboxes](inboxes.md). **Nothing was changed for it, so the collector is still in the tail.**

**Method.** One run of each workload on the stand-in, with one node of 4 cores, on a machine whose other cores were busy. Collections were forced through
the admin address. Counts are from Go's sampled heap profile, which misses small objects: at `slice` it had 1.9 million, and the runtime 2.9.

## `slice`, at 15,000 tx/s

Marking took 170 to 350 ms, and 0.5 to 0.8 CPU-seconds. Assists were at most 7 ms of that, so they are not what delays users.

| a second with | p99, ms |
|---|---|
| nothing special | mostly 3 to 5 |
| a forced collection, four times; the last was traced too | 14, 6, 10, 16 |
| the same and the 40,000-row update | 57 |
| the update alone | 74 |

Over a third of marking is one cache miss, on a span's size class. So the cost follows the pointers, as [before](collector.md).

## The other workloads, at `large` with 8,333 users

These runs were stopped after their profiles, so they have no delays and no audit. `issue_board` was still signing in when its time ended.

| | live, MB | objects, millions | marking, s | garbage, MB/s | opening windows, share of CPU |
|---|---|---|---|---|---|
| `school` | 2,390 | 16.6 | 1.7 to 1.9 | 110 | 19% |
| `chat` | 1,140 | 5.8 | 0.5 to 0.6 | 26 | 13% |
| `auction` | 710 | 4.5 | 0.5 to 0.6 | 60 | 13% |
| `tracker` | 1,070 | 5.1 | 0.4 | 49 | 8% |

**We had expected windows, routes and connections to matter most. It is cells:** the right side of a join, or a policy's subquery, for one list of arguments.
All that `newCell` makes is 60% of `school`'s objects and half of `chat`'s. The collector matters more for these workloads than for the main job.

Moving routes took 6 to 10% of the CPU, and `Index.Costlier` 11% of `school`'s. Inboxes have since replaced that moving. We did not profile again.

`checks/query-costs` passed for 32 of 32 queries.

## What to try, none of it measured

1. **Fewer objects for a cell.** Its key, its one row and its `joinGroup` are each an allocation beside it: 1.1, up to 2.0 and 0.6 million in `school`.
2. **Links in blocks.** `dependent.link` makes one object for each further cell, 2.1 million in all.
3. **A trace and its route in one object.** They are a fifth of `auction`'s objects.
4. **No map for an aggregate without keys.** `newGroup`, of both kinds, is 14% of `chat`'s.
5. **Idle mark workers.** By Go's source they look at their own queue, the global one and the sockets, and steal no goroutine. So goroutines that one
   wakes may share its processor while marking lasts. They did over half of the marking here. An earlier trial without them showed nothing, on noisy machines.
   Alternate the two within one run.
