# A first copy that always ends

Topic: Following PostgreSQL

## Problem

The first copy read all tables at the slot's snapshot, and nobody read the slot meanwhile. If the database wrote more log in that time than `max_slot_wal_keep_size`, the slot was lost and the copy
began again, for ever: 7 times in 120 s in the check that showed it. Nothing was served until the largest table was done, and a change of reader lost everything.

## Which tables the first copy takes

| option | outcome |
|---|---|
| Spool the slot's messages to disk during the copy | Not built. The slot would be safe, but nothing would be served sooner and nothing could resume. |
| Mark every large table, and let the stream [copy it](rewritten-tables.md#large-tables) | Measured below. It takes over twice the time and CPU, so it would harm every database that had no problem. |
| **Take directly what is soon done, and leave the rest to the stream** | Chosen. All of up to 4 GiB, and otherwise the smallest 256 MiB. |

No size is safe under every cap and rate. So the reads also stop once the log has grown by a quarter of the cap. The rest is for the loader's merges, which take about as long as its reads.
Statistics only order the tables, since measuring one takes its lock. Each read then draws its true size from the budget.

## Resuming

A copy beside the stream had one snapshot, which dies with its connection. At a billion rows it would also hold its lock for a quarter of an hour, and spool the whole table on the reader's disk.

| option | why not |
|---|---|
| Ranges of keys, each at its own snapshot | An update can move a key into a finished range with an unchanged large value, which nobody then sends. Nodes must order keys as PostgreSQL does, and random keys mean random reads. |
| Ranges of pages, with changes replayed as upserts | The same hole, at every update that moves a row to an earlier page. |
| **Ranges of pages that leave out recent versions, and one more scan for those** | Chosen. |

A version that is older than the copy never moves, so each is sent once. Any change only discards its row, and the last scan brings what is there by then, whole. `source/recopyranges.go` has the invariant.
The backlog is worked off after each range, so it no longer grows with the copy's length. Progress is a field of the table in the catalog, which any reader has at its head.

It assumes that a row keeps its `ctid` and its raw `xmin` for as long as the table keeps its file. Freezing only sets flags. A frozen ID can come round again, which only has its row sent twice. No test in the suite wraps the IDs. A tester (a model) did once, with `pg_resetwal`: frozen rows met their IDs again amid writes and kills, and both nodes agreed with PostgreSQL.

**It costs** a second scan on the primary, which prints only the recent rows. It also needs a query, which [copies avoided](publishing.md#generated-columns). So each read first asks `plans_safely`, as for generated columns, and a table that fails it goes whole.
An index or statistics made between that question and the planning [did run its function](bugs/copy-runs-late-expression.md), so a read now keeps those out.

**The log has two new ops,** so the format is 5. A node of 0.3.0 is relayed the log up to the first catalog with a copy's progress, and no further. It would take the ops for damage, and as a reader it would leave stale progress behind.

### What nearly went wrong

Both were found on paper, and each has a test.

- The backlog can hold changes from before the table had its key. A deleted duplicate then discards its twin, which no scan sends again. So a copy first drops the changes that its first snapshot sees.
- A change that the decoder could not read started a copy again without telling the nodes. That was harmless while no other reader could carry on.

## Measured

Tallyhouse's `jobs`, with 6 million rows, two secondary indexes and 0.8 GiB of pages. One node had `--max-tables-mib 100`, and shared three cores of a busy machine with PostgreSQL 18.

Each line is one run, timed from the node's start. That includes 3 s of waiting for the last run's node. The bystander watches a small table during the copy.

| | small tables live | rows copied | indexes built | CPU | peak memory | peak disk | the bystander's p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 27 s | 27 s | 27 s | 46 s | 210 MiB | 504 MiB | |
| now, taken by the first copy | 24 s | 25 s | 25 s | 42 s | 214 MiB | 506 MiB | |
| left to the stream, at one snapshot | 5.8 s | 45 s | 65 s | 105 s | 1,791 MiB | 810 MiB | 83 ms |
| left to the stream, in 12 ranges | 5.6 s | 42 s | 60 s | 101 s | 1,830 MiB | 826 MiB | 105 ms |

So the stream takes 165,000 rows a second, against a target of 700,000. `psql` alone reads 830,000 a second there, and the scan for recent rows takes 0.8 s.
The limit is that each row enters memory, waits for a save, and is evicted, while the applier waits for those saves. That also cut the history to 3 s.
In proportion, a billion rows take 100 minutes, and 50 more for two indexes.

With two nodes, 550 updates a second and the reader killed three times, the copy carried on at 25%, 50% and 75%. Counts and sums on both nodes then agreed with PostgreSQL's.

## Not built

- **Ranges side by side.** One `COPY` is not the limit: it gives rows five times as fast as nodes take them.
- **Rows that go straight to sorted files,** as the loader's do. That is the way to the loader's speed, and would spare the history. But the image would then be ahead of its checkpoint, so a replay of the log must take the same path on every node.
- Tables without a key, and the stand-in's, still go whole.
