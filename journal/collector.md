# The garbage collector sets the p99

Topic: Latency and load

## The guess

The design warned us to keep pointers out of the store. We guessed that one pointer for each row
version would be affordable, and it is far simpler: windows, the log and the store all share one
immutable string, and nothing needs compacting. Right after a load of ten million rows, a cycle took
0.39 CPU-seconds, which seemed to confirm it.

## What `peak` showed

On nodes of 4 virtual cores, with 3 GB live, a cycle comes about every 25 to 35 s. Once a minute of
history has gathered, its marking lasts 1.5 to 3 s. Delays of 100 to 450 ms line up with those
seconds, and with the reader's and the relaying nodes' too. That is several per cent of the time, so
it is the p99. The 40,000-row transaction, which we had expected to be the problem, is through most
nodes in 90 to 150 ms.

It gets worse with time. In five minutes, marking grew from about 1 s to between 3 and 5 s on most nodes,
as more of the rows had been rewritten. The p99 was 197 ms over 65 s, and about 1 s over five minutes.
The hosts also took 17 to 99 CPU-seconds from each node in that run, which we cannot separate out.

A load leaves rows in allocation order, so the collector reads their spans' metadata in order. Rows
that are rewritten, the log's old and new rows, and the windows' rows all point at random into 150,000
small spans, and each such pointer misses the cache. The profile's top entry in the collector is the
load of a span's size class.

## What we tried

Each was one run of 65 s at `peak`, with the variants on different nodes of the same cluster. The nodes'
clocks and processors differ, so only a large effect would have shown.

| Change | Result |
|---|---|
| Transparent huge pages | Marking took 0.7 to 1.8 s against 1.6 to 3.0 s in the last cycle. Late commits fell by less than the nodes differ. |
| `GOMAXPROCS=3`, to leave a core to the kernel | No better, and worse on three of five nodes. |
| `GOMAXPROCS=6`, with huge pages | No better. |
| A runtime patched to use no idle mark workers | No better. We had blamed those workers for keeping woken goroutines on one processor. |
| Yielding after each wake-up, for the same theory | No better. Removed. |

Write barriers add about a third to the shards' work while marking lasts.

So it is not scheduling. A node needs about 1.4 cores, the network about 0.4, and marking a further one
while it evicts everyone's cache. We suspect that four virtual cores are two physical ones, and did not
check.

## What we planned

Put rows in slabs of 256 KiB or more. A few thousand slabs' metadata stays in the cache, which makes
every row pointer cheap to mark, in the store, the log and the windows alike. It needs two things that
we did not have time to do safely:

- The store must move the live rows out of a slab that is mostly dead, under readers that take no lock.
- A window would keep a whole slab alive with one row. It must copy the rows that it keeps for long, or
  be told when their slab is retired.

Less garbage would also make cycles rarer. A node makes about 56 MB a second without TLS. The largest
parts are the copy-on-write leaves of the indexes, and opening windows, whose garbage we have since cut by
a half to two thirds.

## What we built

Each line is one run of 150 to 260 s with a quarter of `peak`: five nodes of 4 virtual cores, each with a full node's
load, and TLS. They are on the same machines, in this order, and each has other people's changes too. So they show a
direction, and no one line proves its change.

| Change | A cycle comes every | Its marking lasts | p99 |
|---|---|---|---|
| Rows in slabs | 30 to 45 s | 0.8 to 2.0 s | 140 ms; 94 ms |
| Leaves and decoded entries used again; [staging](large-transactions.md#staging) | 75 to 120 s | 0.6 to 2.6 s | 100 ms |
| The same with `GOGC=200`, so that only Go's two-minute cycle runs | 120 s | 1.7 to 2.9 s | 70 ms |
| Leaves cut from chunks; [a fifth of the objects in windows](windows.md); no goroutine for an idle socket | 80 to 120 s | 0.2 to 1.8 s | 70 ms |
| Inner nodes used again; [the load's own collector stopped](load-generator.md#its-own-collector-and-its-clocks) | 55 to 100 s | 0.4 to 1.8 s | 64 ms |

In the last run the 40,000-row transaction made nine tenths of the slowest per cent.

**Slabs** are ordinary Go memory, and are never written twice, so a row that anyone holds stays good. Memory outside the
heap would have halved the collector's headroom, but one row kept too long would then read as another user's. Only a
slab's *current* rows are moved. Its others die at the horizon, which is also when the slab can go, so readers need no
retry and vacuum need not know about slabs. Windows copy what they keep.

**Leaves** could not wait for the horizon: 15 MB a second for 65 s is a gigabyte. So readers count themselves in and out
of a tree. This is the one place where a mistake would give wrong rows, and it is kept inside one small package.

CPU for one collection of ten million rows after 1.3 million commits, on a busy 32-core machine:

| | tables | tables and the minute's log |
|---|---|---|
| a pointer for each row, at random | 2.7 to 3.0 s | not measured |
| slabs | 0.43 s | 0.60 s |
| slabs, and leaves in chunks | 0.10 s | 0.29 s |

## Wrong guesses, the second time

- We expected slabs to end the problem. They left 1 to 2 s of marking, because the cost follows the number of objects
  and pointers, at about 0.4 µs an object on these machines, and windows had three million.
- A pointer into a slab is not free either. Go finds its span in a table with an entry for each 8 KiB of heap, and that
  table is 6 MB.
- Go's two-minute cycle uses no idle workers, so we expected it to be gentle. A slow node still filled all four cores:
  write barriers took a third of a core. A quarter of their bulk came from unpacking leaves, which a single edit no longer does.
- Without the newer collector (`GOEXPERIMENT=nogreenteagc`), marking took 1.9 and 2.3 s against 1.7 to 2.9 s.
- Huge pages on two of five nodes showed nothing, again.
- Free leaves first served only their own size. Full leaves split, nothing asked for their size again, and the heap grew by
  230 MB.
- Compaction was paced by ops. A review showed that wide rows outran it, and it is now paced by bytes.

## Packing the log

After a minute at `slice`, the log was 200 MB of pointers, and scanning large objects took half of a cycle's marking. All but its newest eight segments are
now packed: a row is a place in a list of slabs that several seconds of segments share.

| option | why not, or why |
|---|---|
| Keep the same structs in memory that the collector does not scan | A change that outlives its segment would point at freed rows. |
| Keep the store's own places | Their numbers are used again past the horizon, and summaries read the log with no pin. |
| Keep the ordinary form behind a weak pointer | Every resume touches most segments, which would mark them. |
| The log's own list of slabs | Chosen. Whatever a reader unpacks is ordinary memory. A replay by key unpacks only its hits. |

Segments with a wide commit or a migration stay as they are, and a row of a table under 1 MB still takes a pointer.

**We did not measure it on and off.** A cycle 38 s into a run took 66 ms on 32 cores, against 126 ms before on a busier machine. With TLS on 4 cores it took
400 ms, against 967 ms on that busier machine.

## What is left

A node makes about 22 MB of garbage a second, and the reader 35. On a node whose host is busy, a cycle still overloads it for
one or two seconds. Its tunnel then drops packets, and a retransmission costs a client 200 ms or more. The reader could shed its
clients, which is not built.

At `peak`, marking took 0.1 to 0.5 s between runs, with the tables alone, and 1 to 3 s under load.

These virtual machines take about 3 ms for each MB that a process touches for the first time. Touching all memory beforehand did not
help, as the host takes free pages back. So a node is slower in its first four minutes, until its heap stops growing.

## Keeping it from a large commit

*From commit 1015f4a9, which never landed. The tree has its pause of huge pages, and [another way to postpone](#one-owner-and-no-cycle-during-a-large-transaction).*

**Problem.** At `slice`, a collection that met the 40,000-row update added 210 to 370 core-ms to it, and touching huge pages 75 to 215. The update's own allocations tend to set off both.
So did `chat`'s one commit for all users.

We first blamed idle mark workers again, since they steal no goroutine and run no timer. One run of `slice` on the stand-in, at 15,000 tx/s on 4 cores, forced a cycle every 2 s in three ways by turns:

| ten cycles each | a cycle lasts, s | that second's p99, ms: median and range |
|---|---|---|
| as Go has it | 0.3 to 0.5 | 8; 6 to 23 |
| a kernel timer has idle workers look for goroutines every 0.1 ms | 0.25 to 0.4 | 10; 7 to 23 |
| a runtime patched to have no idle workers | 0.5 to 0.8 | 13; 8 to 20 |
| seconds with no cycle | | 6 |

Neither helps, and assists were about 1 ms a cycle. **By itself, a cycle at `slice` makes hardly a delivery late.** It matters only where no core is spare.

So `collector.Postpone` is called for each part of a large transaction, at its commit, and for any commit that reaches 1,024 users. For the next 300 ms:

- The headroom is a quarter more, if half of it is gone and the heap would stay under three quarters of the memory. A frugal collector stays frugal.
- Huge pages are touched only if less than a quarter of the reserve is left. That reserve may now reach 384 MiB on a node of 16 GiB, where it was 192.

Afterwards, a tenth of the usual headroom stays free until the next cycle. Otherwise Go might find none left, and have every goroutine that allocates wait for the marking.

At first we forced a cycle there, if one was due. But Go does not say whether it is marking, and `runtime.GC` waits for that cycle and then runs another. At `peak`, 6 of 119 cycles were such repeats,
on nodes that the first had just made late. Now nothing is forced.

A cycle that has begun still runs, and so does Go's own after two minutes. Unit tests show that the cycle moves. It was not measured by itself. [Together with other changes](other-applications.md#where-they-stand), the slowest
of 11 updates ended after 114, 101 and 91 ms in three runs, against 482, 197 and 117.

## What is marked now

*From commit 1015f4a9, which never landed. Its change to leaves has since been [rebuilt](cheaper-marking.md).*

We counted a heap dump of `slice` with `history=3` and TLS, after a minute and amid a bulk update. It had 2.5 million objects and 8.0 million pointers, and marking took about 0.6 CPU-seconds.
Owners are from sampled allocations.

| | pointers, millions |
|---|---|
| cells of windows | 1.4 |
| the rest of windows, and the engine's users | over 2.9 |
| bulk updates: in the log, staged and foreseen | 0.8 |
| connections and TLS | about 0.7 |
| leaves of indexes, in nodes and free lists; `peak` has over three times the nodes | 0.5 |

**We had expected the log and TLS to lead. It is windows,** and no small change to them would show.

Leaves were the largest part with a local fix. An arena now keeps its chunks alive, and nodes hold addresses that the collector does not follow. A leaf from outside the arena is kept alive by its node.
`TestNoCollectionFreesALeafOfTheTree` fails without either. For a tree of 1.2 million leaves, a cycle on one core took 64 to 97 ms before and 10 to 21 after, in three alternating runs.
Inserts into full leaves got about 6% slower, in the splits. Prefetching now keeps its nodes on the stack, since it made a sixth of the single write barriers. We did not measure that by itself.

Tried without gain: huge pages for the runtime's own records, by `MADV_COLLAPSE` amid a run. Marking took 0.25 to 0.51 s with them, and 0.25 to 0.41 in the three cycles before.

Not cut: the garbage, which was 29 MB/s. About two fifths is from the workload's TLS handshakes, inside Go's library, and no function of ours makes over 6%.
Nor resident memory, which is twice the live heap and a little more. With 3.2 GiB live, 5 GiB would take a cycle more than twice as often.

[Catching up](catching-up.md) has why a cycle made nodes so late.

## One owner, and no cycle during a large transaction

**Problem.** A cycle that met the 40,000-row update made about 8,000 more deliveries late at `slice`. Six packages forced cycles or set the collector's limits, so one more wish could have undone another.
All now go through `base/memory`, and `lab/layers` reads the source for other calls.

| way to postpone | why not, or why |
|---|---|
| A quarter more headroom, as in 1015f4a9 | Go's two-minute cycle still starts. The cycle that was put off starts at no chosen time, which may be the next update. |
| No collector of Go's, and every cycle forced by a poll | Nothing would slow a storm of allocations before the heap's limit. |
| Off, under a lower limit on the heap | Go returns memory to the system near that limit, and collects without end if the transaction's rows reach it. |
| Off while busy, and one forced cycle afterwards if it is due | Chosen. |

`Postpone` is called for each part of a large transaction, at its commit, and for a commit that reaches about 1,024 users. For 500 ms the collector is off, except that:

- The heap's limit stays, and Go enforces it with no help from our poll. A frugal wish, and the account's own collections, come first.
- A hold ends after 10 s, at three quarters of the limit, or once the garbage is a quarter or 128 MiB over the usual. So a transaction without end only gives the collector that much more headroom.

**Wrong beliefs.** The earlier attempt held that Go never says whether it is marking, and that each change of the headroom stops all goroutines. In Go 1.26 a change takes only the heap's lock,
and turning the collector off returns when marking has ended. So the forced cycle repeats none. That wait must not happen under the lock that `BeFrugal` takes.
The headroom is raised for the forced cycle, since Go would otherwise start one first with none left.

### Measured

All runs are of `slice` with `history=3` on the stand-in, with 12,500 users at 4,000 tx/s. The node, the stand-in and the load shared 4 cores of a busy machine, and variants alternated.
They were not audited. One further run with all the changes was, and had none of 21,404 results wrong.

For postponing, the update came every 4 s, and the node had `GOGC=30`, so that each run of 41 s had 6 to 8 cycles. **That makes a meeting far likelier than it is at `slice`.**

| three runs, ten updates each | as Go has it | postponed |
|---|---|---|
| updates whose last delivery took over 240 ms | 5, 2, 2 | 0, 0, 2 |
| last delivery, ms: median and mean | 164, 201 | 164, 179 |
| p99, ms | 290, 188, 261 | 144, 173, 369 |
| peak memory, MB | 1,607 to 1,659 | 1,675 to 1,709 |

It removes slow updates, and leaves the others alone. The third postponed run was slow throughout, with a median delay of 7.1 ms against 2.1 to 2.7. We suspect the machine, and did not show that.

**The pause of huge pages** was measured with postponing on and the usual headroom, over six updates a run. The last delivery's median was 144 ms without it and 143 with it, and its mean 158 and 136.
The p99 was 130, 189 and 179 against 115, 143 and 151. That is better in each pair, but within what runs differ by. Peak memory was 50 to 150 MB higher in each pair, which we cannot explain.

### Idle mark workers stay

Only Go's two-minute cycle has none. Starting such a cycle takes a private function of the runtime, and a linker flag that `go install` would not pass.
Waiting for it takes room for two minutes of garbage, or 3.5 GB at 29 MB/s, and a node's target is 5 GiB in all.

A scratch build did call that function, every 2 s, with no update in the load:

| three runs of 16 s | with idle workers | without |
|---|---|---|
| marking lasts, ms | about 200 to 240 | about 320 to 470 |
| p99, ms | 14.7, 12.9, 13.9 | 12.7, 14.7, 16.3 |
| p99.9, ms | 21, 22, 21 | 29, 39, 622 |
| the node's cores | 0.92, 0.90, 1.01 | 0.85, 0.88, 0.90 |

With no forced cycles the p99 was 13.4, 8.2 and 10.8. So this is the third trial that shows no gain, against one at 20,000 tx/s that showed 1,800 fewer late deliveries a cycle.
A longer cycle is also likelier to be under way when an update begins. To try it at full load with no new code, set `GOGC=200`.

### What is left

A cycle that began just before a transaction's first part still runs. One did in an early run, and that update took 271 ms against 109 to 165.
Running cycles early, right after an update, would make that rarer and cycles more frequent. By our estimate the two cancel, so only one that has used nine tenths of its headroom is brought forward.

Not measured: the full load, PostgreSQL, and a node with a third of its CPU taken away.

## Rare cases, as of 0.4.0

- In any build, a collection waits up to 10 s for a large transaction or a wide commit, unless memory is short. Only package `memory` steers the collector, and a test enforces it.
