# Waiting for memory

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

| option | outcome |
|---|---|
| Allocate with `make` | If the first page was used before, Go clears all 16 GiB: 8 of 100 starts did, by cc7ecc0e's journal. A `strings.Builder`'s room is never cleared. |
| Touch pages ahead of the heap | Kept. By that journal a first touch takes 6 ms here, and the store had a large commit after 25 ms in place of 53. It is 6% of the CPU while the heap grows, and holds up to 192 MiB more. |
| Collapse Go's own records of the heap too | It was in the runs above. That journal gives it 2 to 3%, near the noise, and it locks the address space every 10 s. Left out. |
| Advise the whole heap, whatever the limit | A small container would pay hundreds of MiB. So the first 256 MiB stay on small pages, and nothing is advised below a limit of 3 GiB. |

## The holdback's clock offset

`source/holdback.go` estimates the offset between the primary's clock and the node's from each read. A full read's last message has waited behind others, so
a backlog moved the estimate, and later holds were longer by as much. Only reads of under half a window now raise it. In `TestABacklogDoesNotLengthenTheHold`,
a message that had already waited 20 ms was held for 8 more, and now is not held. Its effect on the p99 was not measured.
