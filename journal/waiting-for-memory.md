# Waiting for memory

## Problem

A node at the peak took 1.1 to 1.5 cores, and [no function stood out](cost-of-following.md). Its top entries were single loads. The same binary under the same
load took 0.5 cores on one virtual machine and 1.25 on another, so the time is mostly what the host's other guests leave of the caches.

The target is two thirds of the cores of 4179e33. **It is missed:** a node takes 83 to 87% of them, with 7% more users.

## Method

All runs are on machines of 4 virtual cores (EPYC, family 26), with TLS and a full node's load. Machines differ by more than most changes do, so we used two controls.

- Where a change can be switched, the settings took turns every half second within one process. A figure is the median of 30 to 70 turns.
- Otherwise the builds ran on different nodes of one cluster, and we divided by the CPU of the tunnel that carries each node's packets. That work is the same on all.

Odd and even nodes differed too, which made one comparison wrong before we noticed.

## Options

| option | measured | taken |
|---|---|---|
| Prefetch, on small pages | 6 to 7% less, switched | |
| The heap on huge pages, alone | about 4% less, on three nodes each | |
| **Prefetch, on huge pages** | 11 to 16% less than the same without prefetch, switched, on ten nodes | yes |
| **Go's records of the heap on huge pages too** | 2 to 3% less, and marking took 12 to 16% less, in two runs of 4 and 10 nodes. It is near the noise. | yes |
| Apply the log every 2 or 4 ms | 0 to 4% less or more, switched | no |
| Have the shards work one after another, to stay on one core | 1 to 2% less, switched | no |
| Two shards, not three | 0 to 6% less | no |
| One shard | 7 to 15% less, on one node in each of two runs | no: one goroutine would bound a node, and other workloads need two cores for their windows |

In one cluster, per core of the tunnel: 2.91 before these changes, 2.45 with prefetch and huge pages, 2.40 with the day's other changes, and 2.32 with the records. That is 3 to 6 nodes each.

## What is fetched

Go has no prefetch instruction outside its runtime, so `internal/base/prefetch` has ten lines of assembly. The loads that we used before held the processor up, and raced with other goroutines.

| where | what |
|---|---|
| applying commits | The paths of a batch's keys, a level of the tree at a time; then slots, versions and rows; the next free version and the slab's next room |
| reading a range | The rows of the next 6 to 32 entries |
| a step | A source notes the addresses that its last change led to, and the next asks for them all at once. They are numbers, so a stale one does no harm and the collector ignores it. |
| a flush | The session, the connection and its TLS keys. Their addresses come from `crypto/tls` by reflection, and a test fails if a release of Go moves them. |
| a replay | The places in a segment's indexes, and its rows |

## Wrong guesses

- We expected prefetching to hide most misses. But the instruction itself became 9% of the profile: it waits for the walk of the page tables, the guest's and the host's. Huge pages
  shorten only the first, and halved that share. So each change is worth little without the other, which is why huge pages had shown nothing three times.
- The large allocation that is advised was made with `make`. In 8 of 100 starts Go cleared all 16 GiB of it. A review found that.
- A huge page's first touch stalls for 6 ms here, which was 35 of the 58 CPU-milliseconds of applying the 40,000-row transaction. See [touching ahead](full-cores.md).

## What is left

Of a node's CPU, the kernel's `sendto` is now about a fifth, windows and encoding a fifth, the store a sixth, and resumes and new subscriptions an eighth.

- Three in ten writes are progress alone. Clients ping after 1.4 s of silence, so at most a quarter of those could go.
- Index leaves take 0.39 GB when loaded from a checkpoint, and took 0.76 GB on nodes that had followed the seeding and 100 s of writes. We did not find out how much of that is split leaves.
- Not built: io_uring, and sending users with the same data to one node. The time in `sendto` is spread over its sockets' memory, and most of a step's is in its own user's, which neither would change. That is reasoning, and no measurement.
