# A collector that marks in turns

Topic: Latency and load

**Problem.** [At the peak](where-the-time-goes.md), each node marks for 1.6 s every 92 s with no core to spare, and that sets the p99. [Changes to our own code](cheaper-marking.md) did not end it.

**Packages and the image now change Go's collector, so that a cycle takes about half a core while it lasts, where it took 1.4. `go install` cannot, and gives the collector as it was.**
It hid a cycle on a node that needed 1.5 cores of 2.7. **It gained nothing on one that needed 2.3,** so the aim of an invisible cycle is missed there. Memory at `slice` fell to 4.6 GiB. The peak has not been run with it.

## The limit

A node of the peak gets 2.2 cores and needs 1.54, so 0.66 are spare. A cycle is 1.6 CPU-seconds of marking and 1.1 of write barriers, and asks for 1.7 cores while it lasts.
Deliveries are late until the spare cores have paid for it: 2.7 / 0.66 = 4 s in 92, or 4.4% of them. For the p99 not to see that, it should be under about 0.4%. So either a cycle's cost times its rate falls tenfold, or it must fit in the spare cores.

| way | what it could give | verdict |
|---|---|---|
| Fewer pointers | Windows have two fifths of the cold ones. With none left in them, the late share is still 2.7%. | Not built |
| Less garbage | Ten times rarer within 5 GiB means 2 MB/s, for 33. TLS handshakes alone make 4.6, inside Go's library, and new rows 2. | Not built |
| More memory | Ten times rarer takes 30 GB. `GOGC=off` on 16 GiB gives about a third as many cycles, by arithmetic. | Against the target for memory |
| A lower priority for the marking thread | It cannot be raised again without privileges, and that thread goes on to run deliveries. | Not tried |
| Writing to the runtime's private variables | It would work under `go install`, and break silently with another Go. | Refused |
| **Marking on a third of a core, with cheaper barriers** | About 0.55 cores while it lasts, which fits. It needs changes to the runtime. | Chosen |

CockroachDB and Tailscale also ship with a changed runtime. Ours needs no fork: `internal/lab/build` gives `go build -overlay` two new files, and 17 edits that call them.
An edit whose anchor has moved, or another release of Go, gives an ordinary build and says so.

## What is changed

- **Turns.** A gentle cycle has no dedicated or idle workers. Package `memory` grants one turn of 0.3 ms each millisecond, from an ordinary goroutine, and none during a large transaction. Assists still bound the heap. Anyone who waits for the cycle makes it an ordinary one.
- **Batches.** Go's marker waits for each pointer's span in turn. Now 32 such loads are prefetched together, in the marker and in the barriers.
- **Repeats.** Each processor remembers 1,024 pointers that its barrier has shaded in this cycle, and drops them when they come again.
- **An early start,** at half of the headroom, leaves time for a slow cycle. It also keeps the heap to one and a half times what is alive, for twice. That doubles the number of cycles.

## What each gains

These are of `slice` with `history=3` and TLS, on the stand-in, with no bulk update and unaudited. Cycles were forced every 5 s, in each way by turns within one node of 4 cores.

| at 12,000 tx/s, marking in turns, two cycles each | marking, CPU-seconds | barriers, cores while it lasts |
|---|---|---|
| Go's marker and barriers | 0.61, 0.61 | 0.38 |
| with batches | 0.38, 0.43 | 0.35 |
| and without repeats | 0.47, 0.45 | 0.20 |
| and a bit for each page of a large object that is marked | 0.45, 0.51 | 0.26 |

The barriers' figures rest on 56 to 129 samples each. The last row showed nothing, so it is not in the tree. That heap had few slabs, and a full one might gain.

Next a hog took 33% of each core, at 18,000 tx/s. These are thousands of steps that reached their socket late, of about 165,000 in those 5 s.

| three rounds | over 20 ms | over 50 ms | over 100 ms | marking lasts, s |
|---|---|---|---|---|
| no cycle | 4, 1, 1 | 0, 0, 0 | 0, 0, 0 | |
| as Go has it | 17, 14, 90 | 10, 4, 46 | 5, 0, 17 | 0.6 to 0.9 |
| batches and no repeats | 4, 6, 48 | 0, 3, 28 | 0, 0, 20 | 0.4 to 0.6 |
| turns | 16, 18, 51 | 0, 0, 2 | 0, 0, 0 | 3.1 to 3.7 |
| **all** | **7, 7, 12** | **0, 0, 1** | **0, 0, 0** | 2.0 to 2.2 |

Four more rounds followed, in which other work took most of the cores. The node was then seconds behind in every way, also with no cycle, and gentle cycles lasted 6 to 14 s against 5 to 7.

### On PostgreSQL, at full size, it gained nothing

The same trial ran at the whole `slice` on PostgreSQL 18 with TLS, where the one node also reads the log, and needs 2.3 cores. It was unaudited, and the host withheld 20 CPU-seconds. Each 5 s has about 185,000 steps.

| thousands, in four rounds | hog of 14%: over 20 ms | over 100 ms | hog of 33%: over 20 ms | over 100 ms |
|---|---|---|---|---|
| no cycle | 0, 0, 1, 5 | 0, 0, 0, 0 | 13, 7, 2, 43 | 0, 0, 0, 8 |
| as Go has it | 28, 19, 69, 16 | 6, 2, 50, 0 | 101, 101, 65, 56 | 89, 87, 48, 39 |
| batches and no repeats | 23, 4, 36, 20 | 8, 0, 22, 0 | | |
| all | 8, 83, 1, 44 | 0, 34, 0, 24 | 135, 98, 55, 156 | 97, 29, 0, 117 |

At 33% only 0.35 cores are spare, so no cycle fits. At 14% one should, and two of four did not. We did not find out why: checkpoints, which did not rest for these forced cycles, and the host are both possible.
Batches cut marking from 0.72 to 1.49 CPU-seconds to 0.43 to 0.82. **Gentle cycles come twice as often, so a node that they do not fit is worse off than before.** A cycle that hurries once deliveries are late is untried.

One audited run of 180 s used the packages' build, with the bulk updates and no hog or TLS. Its p99 was 23.0 ms, its peak memory 4,666 MiB and its cores 2.31, with none of 396,838 results wrong.
Earlier runs of 300 s with Go's collector had 20.5 to 39.6 ms and 5.7 to 6.2 GiB. They did not alternate with this one, and had older code.

We kept it for the memory, and because the peak's plain nodes are like the first kind. A run of the peak with half of its nodes on each build should decide whether it stays.

## The checkpoint was a second collector

A trace of the peak has the checkpoint on a whole core for 1.25 s, though it is meant to take a third. We take that for the sort of its keys, which never rested, and was 4.3 of its 27 CPU-seconds in the profiles. Now the sort rests too, in every build.
A checkpoint also rests five times as long during a gentle cycle. Neither was measured by itself.

## Wrong guesses

- We expected prefetching to make marking five times cheaper, and it gave a third. The time moved into the prefetches themselves, so we suspect walks of the virtual machine's page tables.
- We had written that thin marking makes the total larger, because barriers last longer. It does, by 1.3 CPU-seconds a cycle, or 0.5 with the other changes. That costs nothing only while the rate fits in the spare cores.

## What could go wrong

A pointer that is dropped from a batch, or taken for a repeat wrongly, would free a live object. So a test moves pointers about during gentle cycles, with Go marking everything again to check (`gccheckmark`).
Four planted bugs failed it. A fifth, which took a neighbour for a repeat, did not, since it also needs both to hash alike. Three nodes ran `small` under that check at `GOGC=10`, with none of 575,859 results wrong.

The suite's other tests run Go's own collector, apart from those of the packages. The edits must be read again for each release of Go.

## The rules, as built

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

Packages and the image are built by `go run ./internal/lab/build`, which takes `go build`'s arguments and [changes Go 1.26's collector](marking-in-turns.md). A node logs `gentle_collector=true` as it starts.
With 256 MiB alive or more, it starts a cycle at half of `GOGC`'s headroom, and marks for 0.3 ms in each millisecond for every 4 cores. If memory runs short, or after 30 s, the cycle goes on as Go's own would.

In any build, no collection starts while a large transaction's parts arrive, or for half a second after them or after a commit that reaches about 1,000 users. One that fell due runs afterwards.
It waits at most 10 s, and for a quarter more garbage than usual or 128 MiB, whichever is more. It never waits once the heap has three quarters of its limit.
Only package `memory` steers Go's collector, and a test enforces it.
