# Choosing and building indexes without statistics

Topic: Tables and windows

## Problem

A plan asks for ranges and an order, and the store picks the index. Policies add equalities that the application never indexed for, and a node has no `ANALYZE`. A wrong choice reads millions of rows for a top 10. An index that nobody needs costs memory, and about 8 µs for each write that changes its key (half the difference between the two updates in [store-layout.md](store-layout.md)).

## Choosing

Counting matched columns cannot choose between `(status, region)` and `(assignee, status)` for a range that fixes all three. So where several indexes could serve and none is ideal, the store descends each tree along both ends of the range and estimates its size from the children between. An index that follows the order is charged only for the rows that it would pass before finding 32 wanted ones. A single useful index, or an ideal one, is taken without a descent.

## Building

| rule | fault | kept |
|---|---|---|
| Build for every shape that lacks an ideal index | Tallyhouse's feed, which passes over about 3 rows in 4 of 48, would index 10 million rows | no |
| A patient read builds if its range is large and its path not ideal | It builds for `ORDER BY created_at DESC, id` over an index on `created_at`, which reads 11 rows. Ended entries inflate the estimate too | at first |
| A patient read runs, and builds once it has wasted 8,192 rows. It then starts again, and skips what it yielded | Those rows are read twice | yes |
| A plain read builds once its shape has wasted two scans of the table | The first reads are slow | yes |

A build fills the index as of one position, old versions included, while the writer lists the later edits. It takes the writer's lock only for the last 512 of them.

## Measured

On a busy 32-core virtual machine with `GOMAXPROCS=4`, a two-column index over 10 million rows took 5.6 s. Single-row commits went on beside it, and the slowest took 3.2 ms.

The limits (256 MiB plus half of the rows' bytes, 12 indexes a table, an hour unused) are judgement, and were not measured.
