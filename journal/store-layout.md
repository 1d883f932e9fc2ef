# How the store holds versions

Topic: Tables and windows

## Problem

Every node applies every write, and must read at any commit of the last 60 seconds. At Tallyhouse's peak that is 10 million rows, about 30,000 row changes a second, and 1.2 million readable positions. Shards read while the writer works, and a 40,000-row commit must not stop them.

## Options

| option | why not | built |
|---|---|---|
| A copy-on-write tree with a root for each commit | 1.2 million roots each keep a path of copied nodes alive | no |
| One tree behind a read-write latch | A reader that is descheduled inside the latch stops the writer, and through it every other reader. A caller's `yield` reads again, so each scan would have to let go and find its place | no |
| An index entry for every version, as in PostgreSQL without HOT | Most updates change no indexed column, and each would edit three indexes | no |
| Immutable leaves swapped in place, entries with intervals, and a chain of versions for each row | Each index edit copies a leaf | yes |

Only the last was built, so the others have reasons and no numbers. Its two update costs below show what an entry for every version would have cost.

A leaf is one byte string of up to 32 entries with a shared prefix. Only entries that some reader cannot see carry an interval. A mask of the live entries answers a reader at the head, so the ended entries of a queue cost one look for each leaf. Inner nodes know when their first entry ends, so vacuum needs no list of keys.

There is no hash index on the key. A cold point read is mostly cache misses, and a hash would spare only those in the tree, for more memory and a resize to schedule.

## Measured

`GOMAXPROCS=4 go test -run xxx -bench . ./internal/tables/store`, on a 32-core AMD EPYC virtual machine that other builds kept busy (load average 20 to 50). The table has 10 million rows of 100 bytes and two secondary indexes. Rows are allocated in random order and updates are spread over the whole table, which is the worst case for the cache.

| | measured | aim |
|---|---|---|
| heap | 1,946 MB | 2,500 MB |
| read by key, in cache | 312 ns, no allocation | a few hundred ns |
| read by key, any row | 2.3 µs | |
| update of one row | 3.4 µs | |
| the same, changing both indexes | 19 µs, 6.4 KB of garbage | |
| a mix in which 30% of updates set an indexed column | 7.2 to 8.9 µs of CPU, or 0.22 to 0.27 core at 30,000 a second | well under 0.3 |
| 40,000 updates | 28 ms; 24 ms within 120,000 neighbouring keys | 25 ms |
| the same, changing both indexes | 113 ms | |
| 7 million inserts in one entry | 6.9 s | seconds |
| checkpoint, write | 1.3 to 2.7 s | a few seconds |
| checkpoint, read | 3.9 to 6.1 s, with 4.7 GB of memory at its peak | a few seconds |
| a row with 60,000 versions, at a random position | 0.56 µs | |

## The collector

This section is the first design, and its guess was wrong: see [the collector](collector.md).

Each version points to its row's own allocation. The other choice was slabs, where one row that a window keeps for hours holds a whole slab, unless every read copies.

| 10 million rows | CPU for one collection | wall, 4 cores |
|---|---|---|
| as loaded from a checkpoint | 0.39 s | 160 ms |
| every row at a random address | 2.7 to 3.0 s | 715 to 790 ms |

The cost is a cache miss for each pointer, so it grows with the share of rows that were rewritten since the last load. With a 2 GB heap and the default target, a node that allocates 100 MB a second collects every 20 seconds: 0.02 to 0.15 core. That is affordable for tables that are mostly cold, and it is the first thing to change if whole tables churn.

## What went wrong

- The first figure for the collector, 0.14 s, came from rows allocated in key order and from a runtime metric. It was 20 times too kind to the worst case.
- A seeded table took 2,441 MB, because every entry carried an interval that nothing would ever remove. No earlier position has a new table, so its entries now need none.
- Joining the workers' index entries into one slice took as much CPU as sorting them, 11 s of an 86 s profile. They are now made in place.
- 40,000 updates took 47 ms. Sorting by key had made every later pass over the rows a cache miss, in the sequential replay and again for each index. Now the columns are compared once, on all cores.
- The first chain of versions was a plain list. A replay reads a hot row at every commit, which is quadratic, so versions got a skip link in four spare bytes.
- On a node at `slice`, Apply took 0.33 core, and a third of that was searching and splitting inner nodes whose prefix, words and separators were separate allocations. With those inside the node, the mix over 5 million rows went from 9.6–10.1 µs to 6.8–10.0 µs (four samples each, side by side, load average 38). The table above is from before that change. Keeping a bulk commit's buffers for the next one made no difference that the noise would show. One try of huge pages for the heap showed nothing clear.
- The naive model found one wrong answer: an index that names a column twice counted it as two equalities, and skipped a condition.
- A review found a second. Staging wrote its guessed changes into a draft's spare memory, and left them there when a later op had no guess. Netting takes that memory to be zero, so an insert met a row that was not there, and a delete could stay in an index. The one test of that case had its insert sort last, onto clean memory. `TestStress` now stages random transactions among others, and fails within 0.1 s without the fix. It also fails if leaves are reused with no regard for readers, if slabs are released early, or if a stale guess is trusted.
- Compaction emptied one slab for each 256 ops. With one row of 8 KiB rewritten 20,000 times among small inserts, 127 KB of rows held 22 MB of slabs. Counting a commit by its superseded bytes left 17 MB, because a small table's slabs are small. Rounds now have a budget of bytes too, and it is under 4 MiB, with 1 MiB of waste allowed.
- Index leaves, slots and versions keep their peak. Of 200,000 rows under churn and bulk updates, 95% were deleted, and the heap went from 90 to 63 MiB: 30 of leaves, and 19 of slabs, which may waste 16. That memory is used again, so it is documented and not given back.

## Partitions, the log in memory and large transactions

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

Only the partitions of a partitioned table are stored. Package `partition` prunes and merges reads of their parent, and lists their changes as its own, so a plan has one scan for them all.

The log in memory has few pointers either. Past its newest few thousand commits, a row there is a place in a list of slabs.

A large transaction is relayed in parts while it runs. Each node looks its rows up as the parts arrive, so little is left to
do when it commits. [A huge one](../docs/operations/cluster.md#huge-transactions) stays on disk, and is written to the tables in slices.
If its changes to a table would not fit in memory, they are merged with its rows into a new table on the disk.

Only commits free memory. So when that is short, the applier waits for one round of saving or for a bounded time, and never for room.
