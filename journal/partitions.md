# Reading a partitioned table as one

Topic: Following PostgreSQL

## Problem

A partitioned table was planned as a union, with a scan and a policy for each partition. One subscriber of one day held 412 KiB at 365 partitions, and past about
660 the query was refused. A new empty partition changed the plan, was copied, and reset every reader of its parent.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Keep the union, and prune it when planning | It helps only literals. A parameter, a join or "my latest 20" still pays for every partition, and a new one still changes the plan. |
| Store all rows under the root | The quickest reads. But `ATTACH`, `DETACH` and `TRUNCATE` would move rows, a partition can be queried by itself, and the log's format would change. |
| **Store the leaves, and present them as one table** | Chosen. No format changes, and windows know nothing of it. |

Package `partition` sends a read to the leaves whose bounds meet its ranges, so it prunes by parameters and join keys too. It merges ordered reads in growing batches, and opens a
leaf only when its values are reached if the order starts with the partition key. A commit lists each change to a leaf again for each ancestor. Leaves may number their columns differently,
since a new one lacks its parent's dropped columns.

The table has a key only if every level has the same primary key. Planning records no look-up of a leaf. The catalogs' comparison covers what it took from them, and a doubt about a middle level is passed up.

## An empty partition

A partition is not published when it is made, so the log cannot show that it stayed empty. Its files can: it has its first file, that has no page, and it has no map of free space.
`TRUNCATE` would have given it another file, and a `VACUUM` that emptied the file would have left a map. Such a partition gets no copy, and its link to its parent explains the parent's change.
Until it is published, each round asks again after its tick, and marks it if it has been written. That ends after 30 s, or if the table stays locked for 100 ms.

The logged stamp leaves such tables out. A reader of 0.2.0 that took over would otherwise trust them without asking.

**Wrong guess:** `reltuples = -1` as the sign of no vacuum. `ANALYZE` changes it too, and a vacuum sets it only after it has cut the file.

## What it gains

On PostgreSQL 18, in one run, a subscriber of one day's page under a policy holds 9 KiB with 5 partitions and with 365, and stays live at 2,000.

`BenchmarkPage` reads 20 rows from 2,000 partitions. This is one run on two busy cores:

| page | partitions read | time |
|---|---|---|
| one day | 1 | 4 µs |
| a week, by ID | 7 | 20 µs |
| the latest, by the partition key | 3 | 150 µs |
| all, by ID | 2,000 | 7 ms |

## An attempt to break it

One or two nodes served up to about 80 queries through random writes and migrations, and each result was compared with PostgreSQL's at its commit. The tables had two levels, default partitions and other column orders.
Nodes were paused and killed, and some ran 0.2.0. All that was found had one cause: a doubt about a partition no longer reached the readers of its ancestors.

| found | fix |
|---|---|
| A row had a renamed label, and lost it before the look. Only the leaf's column was in doubt, so its parent's readers were sent the old label. | The ancestors' column is doubted too. |
| A reader of 0.2.0 passes no doubt up. When a partition came and went under a middle level, the root's count missed its row. | Planning records the middle levels. So their own doubts and locks hold up the root's readers, as in 0.2.0. |
| By reading: a middle level that was locked at two looks passed nothing up, though it lost a partition between them. | It does if it has changed. |
| By reading: a plan knows nothing of a later leaf, whose generated column may have had another expression for a while. | A leaf's doubt covers its ancestors' generated columns. |

Three writers also raced 60 new partitions to their publication, with five kills of a node. In 55,874 comparisons with an unpartitioned twin, none differed.

## Limits

- Only the first column of a partition key prunes, if it is a number, date, timestamp, UUID or boolean, or text in a list. Hashes and expressions do not.
- Rows that come or go with a partition concern all readers of its parent, also those whose bounds exclude it. So it is for `DROP`, `DETACH`, and `ATTACH` of a table with rows.
- Partitions that are made in quick succession, each in its own transaction, can still reset: the next one's uncommitted link looks like one that came and went.
- Automatic indexes are judged for each leaf, so leaves of a few hundred rows get none.

**Tests.** `TestReadsAndChangesAreThoseOfOneTable` compares random reads with a list that only the listed changes keep. `TestOnlyWhatAChangeConcernsIsDoubted` has the emptied twins, and the generated migrations add, fill, empty and detach partitions.
