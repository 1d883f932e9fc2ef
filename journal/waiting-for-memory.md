# Waiting for memory

Topic: Latency and load

## Problem

No function stands out in [a node's profile](cost-of-following.md): the top entries are single loads. On a virtual machine, a cache miss
that waits for the last took 490 ns, and 320 on huge pages. Linux mostly gives those only to a program that asks, and Go never does.

## Huge pages

`internal/base/hugepages` makes one large allocation, advises it and frees it, and the heap then grows into it.

`fanlight bench` at `slice` on the stand-in, with one node of 4 cores, for 12 s without the large transaction. The host was busy with other work, and all runs were audited.

| in this order | cores | p50, ms | p99, ms | peak memory, MB |
|---|---|---|---|---|
| without | 1.54 | 2.7 | 8.9 | 3,429 |
| with | 1.44 | 2.4 | 5.8 | 3,585 |
| without | 1.68 | 3.1 | 10.5 | 3,525 |
| with, under `perf` | 1.60 | 2.8 | 13.8 | 4,077 |
| with, as it is now, under `perf` | 1.57 | 2.9 | 15.7 | 3,771 |
| without | 1.55 | 2.6 | 10.0 | 3,579 |
| with, as it is now | 1.49 | 2.7 | 12.0 | 3,818 |
| without | 1.65 | 3.0 | 13.3 | 3,718 |

Without `perf`, that is 1.44 to 1.49 cores against 1.54 to 1.68, or about 9% less on average. These runs show no gain in the p99.

| option | outcome |
|---|---|
| Allocate with `make` | If the first page was used before, Go clears all 16 GiB: 8 of 100 starts did, by cc7ecc0e's journal. A `strings.Builder`'s room is never cleared. |
| Touch pages ahead of the heap | Kept. By that journal a first touch takes 6 ms here, and the store had a large commit after 25 ms in place of 53. It is 6% of the CPU while the heap grows, and holds up to 192 MiB more. |
| Collapse Go's own records of the heap too | It was in the runs above. That journal gives it 2 to 3%, near the noise, and it locks the address space every 10 s. Left out. |
| Advise the whole heap, whatever the limit | A small container would pay hundreds of MiB. So the first 256 MiB stay on small pages, and nothing is advised below a limit of 3 GiB. |

## Prefetching

Go has no prefetch instruction outside its runtime, so `internal/base/prefetch` has a few lines of assembly. A source notes the addresses that its last change
led to, up to the user's connection, and asks for them all when it is offered the next. They are numbers, so a stale one does no harm and the collector ignores it. Before, a source read
ahead with ordinary loads, a level of pointers at a time, which held the processor up.

Runs differ by more than this gains. So the two took turns each quarter second within one node at `slice`, on huge pages, with 46 turns or more each:

| medians, in cores | loads | prefetching | each turn against its neighbours: median, and quartiles |
|---|---|---|---|
| routing, windows and encoding, as elapsed time | 0.363 | 0.314 | 12% less, from 7 to 16 |
| the whole node | 1.48 | 1.43 | 3% less, from 5 less to 1 more |

It costs 128 bytes a source. The trial, with its switch, is commit e01169a4. The store's and the matcher's prefetching, and that of TLS keys, are in cc7ecc0e and were not tried again.

## What is left

One profile at `slice`, on huge pages and before prefetching, had these shares: socket writes 27%, applying commits to the tables 14%, windows 13%, Go's scheduler 7%, reading and
decoding 6%, routing 5%, runners 5% and encoding 3%. The writes are at their floor.

The collector is still in the tail: it marked for 0.40 and 0.43 s with 2.4 GB live, against 0.08 s before any user came. No one place makes a tenth of the 2 million objects. Cells are the largest group, at about
14% with their keys and rows, and then a connection's input and context. So only a new layout would help, and none was built.

## The holdback's clock offset

`source/pacing/holdback.go` estimates the offset between the primary's clock and the node's from each read. A full read's last message has waited behind others, so
a backlog moved the estimate, and later holds were longer by as much. Only reads of under half a window now raise it. In `TestABacklogDoesNotLengthenTheHold`,
a message that had already waited 20 ms was held for 8 more, and now is not held. Its effect on the p99 was not measured.

## Who is refused and who waits, in full

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b. [A waiting crowd](a-waiting-crowd.md) has later changes.*

| The node holds | Refused |
|---|---|
| over 3/4 of the bound | a large user's new queries |
| over 63/64 of the bound | all new queries |
| over the bound | also the largest live query of a large user that grows |
| over 5/4 of the bound | also that of any user that grows while it holds more than the average |

A user also starts nothing more once the node holds for it, over all its connections, twice `--max-user-mib`, and also 512 MiB or a quarter of the bound. Any work is
refused after twelve times `--max-query-time`. These refusals follow what the node really spends, on other users and on hidden rows too.

The plans of live queries may take as much again as the bound, up to 2 GiB. One of over 128 KiB, as for a list of 6,000 literals, starts only
while they take less than a quarter of it. A plan counts for the user who asked for it first, or for the connection if that has no `sub`.
One who has more than a sixteenth of the bound adds none once all take an eighth. Plans that nobody holds are cached, up to 96 MiB. A result of over 128 KiB
does not start for a user who would be past their share of the node's [unsent output](../docs/reference/protocol.md#limits).

Work that makes over 64 KiB of rows waits in line, the oldest first and one piece for each user at a time. The only start of its query, or of its tenant, goes ahead. A line's work in progress takes
at most about a third of the bound beside its oldest large piece. Starts and resumes have one line, and are refused after 15 seconds in it. Commits and migrations have another, and only wait.
Users without a `sub` have their own two. Work of a few hundred KiB passes larger work, unless hundreds of users are ahead of it.

## Rare cases, as of 0.4.0

- One user's memory, plans and unsent output have shares of their own, and any work is refused after twelve times `--max-query-time`. These refusals follow what the node really spends, on other users and on hidden rows too. Large work waits in line for memory, and a start or a resume is refused after 15 seconds there.
