# Cold rows under load

Topic: Tables and windows

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

## The problem

[Partial tables](partial-tables.md) gave right answers, and fell over under Tallyhouse's load with only 10 million rows. `archive` had never run.

**Method.** PostgreSQL 18 and one node of 4 GiB, with four cores to itself on a machine whose other cores were busy. The jobs were numbered by time, so each of a technician's 435 old jobs
lies in another block. That is harder than `seed.sql`, which leaves the order to the database. `full_page_writes` was off, for lack of disk. Each run was made once, and no change was timed alone, so
a gain below is a share of a profile.

## Causes

| What was seen | Why | Now |
|---|---|---|
| Commits of 40,000 cold rows were applied 1 to 1.6 s late. | Their parts were fetched in the background, but staged at once, before the rows had come. So nothing was foreseen. Fetches past the 64th were dropped. | `Stager` stages each part after its fetch. Large commits were applied 0.23 s late, at 20,000 transactions a second on 10 million rows. |
| | By reading: the log takes the writer's lock for each commit, so it could wait for an install of 256 rows before each. | It takes a turn for a whole run of commits, and installs get short ones between. A query never waits for one. A run's batches share one wait for the disk. |
| Three automatic indexes, for one query that needs one | A user's windows on open and on finished jobs got a common parent, which read the region's or the technician's jobs in any state. That was half of the time in `Read`. One that had begun with no range later scanned the whole table, for 30 s, and asked for an index. | No common parent reads a partial table. A slow read first waits for an index that is coming. |
| The index was built again after a restart. | A first copy's image has no time, so at the next commit its index looked idle for years. | Idleness counts from the first commit. |
| Memory crept up to 4,045 MiB. | glibc had 18 arenas with 500 MiB, for a cache of 128. | One arena. Go's limit also follows what is resident outside its heap. |
| Rows that were read once pushed out others. | Every page was installed. | Past half of the room, a page must come twice among about 4,096. |
| At 100 million rows the node needed over four cores. | 37,000 scattered rows a second took 26 µs each from the page cache: a whole core. | Packed rows, below. |
| It still did, at 12,000 a second. | The yearly total reads its range up to three times as it starts: for its size, for a summary, and for itself. Those repeats also had it installed, and evicting took 0.3 core. | The last 16,384 fetched rows are kept until the next save. A repeat must come at another position, and the hand speeds up only as the room fills. |

Three more changes follow the prototype or the code, and no measurement here: the first pages of up to eight ranges wait together, merges rest for two thirds of their time unless they are behind, and
a read that misses the page cache gives its processor away first.

## Packed rows

Of those 26 µs, the read call and decompressing took 4 each. The rest was Pebble's cache and seeks. So tuning could gain a factor of three at most, and the disk would still get 37,000 reads a second.
Only clustering helps.

- **Rows in every index** would take about twice the disk, for ranges that nobody reads.
- **A pass that gives one index its rows** has the cost of a build. On 100 million rows a plain one took 92 CPU seconds, and its merges over 110.
- **Chosen: copy a page's rows into its index entries once it has been read,** if they were scattered. Each entry says which kind it is, so any mixture is valid and nothing need be complete. A first read is as slow as before.

Format 3 is unreleased, and changed in place. Its earlier images open as they are.

| It assumes that | Broken on purpose, this fails |
|---|---|
| A save rewrites the entry of each changed row, in an index that has packed ones. | `TestAChangeReachesAPackedRowAlsoAfterARestart`. It caught the first version, which forgot that at a restart. |
| A row is packed only if the image has had it since it was read. | `TestARowThatChangesAfterItsReadIsNotPacked` |
| A dropped index is no longer saved, so its last readers fetch their rows. | `TestThePackedRowsOfADroppedIndexAreNotTrusted` |
| A scrub makes all entries plain. | `TestADroppedColumnLeavesPackedRows` |

## `archive`

101 million rows took 7.2 GiB on the node. The builds had these changes on top of a37bd5b3. The runs followed one another on one image, so each found more rows packed.

| Run | Transactions a second | Sign-in | Cores | Of those, reads by key | Outcome |
|---|---|---|---|---|---|
| 1, before packed rows | 17,500 of 20,000 | 83 s | 3.9 | 1.0 | Deliveries fell to a quarter. |
| 2, packing for the first time | 12,000 | 110 s | 3.85 | 1.05 | It kept up. It was stopped after a minute. |
| 3, with fetched rows kept | 12,000 | 35 s | 2.1 to 3.4 | 0.26 | It kept up, in at most 3,980 MiB. The disk ran short after 230 s, so it has no delays and no audit. |
| 4, the same node | 12,000 | 18 s | 2.8 | | 115 s, unaudited. See below. |
| 5, 1,500 users, on shared cores | 500 | | 0.9 | | 35 s, audited: 0 of 19,338 results were wrong. It had 71 refusals. |
| 6, as 4 with no files dropped | 20,000 | 25 s | 3.4 | | 100 s, unaudited. It fell over: p50 2.1 s, p99 78 s, 33,338 refusals and 546 resets. The peak was 4,459 MiB. No profile was taken. |

In run 4 the page cache held the image for 80 s. Then its files were dropped from there once a second. A build for tuning left the audit out, since its copy takes four minutes.

| Seconds of run 4 | Median second: p50; p99 | Worst second's p99 |
|---|---|---|
| With the page cache | 10; 31 ms | 508 ms, at a large commit. `reprice` had 279. |
| Without | 344 ms; 2.9 s | 17 s |

Without it the node made 24,000 reads a second, on a virtual disk that PostgreSQL and others shared. `reprice` then came 2.7 s late, first results queued for up to 24 s, and 139 clients were refused.

| Target | Measured | |
|---|---|---|
| 4 GiB for 15 minutes | 3,980 MiB in four minutes at 12,000 a second, and 4,459 at 20,000 | missed |
| Hot users' p99 of 30 ms | 6.8 s in run 4, for all users, at 60% of the rate, and 78 s at all of it | missed |
| A cold first result's p99 of 50 ms | 24 s there. Its p50 was 22 ms. | missed |
| A first copy in 5 minutes | 6 minutes and 1,985 MiB, on three cores that also ran PostgreSQL and tests. The last 2.7 minutes merged the runs, one goroutine for each index. | missed |
| A new node in 1 minute | 37 s, without load, into a directory in memory | not shown on a disk |
| A restart in 15 s | 3 s when idle. After load, 34 and 43 s on three shared cores: every row of the replayed log is cold. | missed |
| `slice` no slower | | not measured |

The index on the customer took under 5 minutes. One start spent 24 s before its first line of log, amid that index's merges. The cause is not known.

## Later, on three cores

PostgreSQL 18, the node and the load shared them, and the page cache held the image. None of this ran at 100 million rows.

**The first copy is bound by the node's cores.** One `COPY` sent 4 million rows in 3.3 s, and the node spent 21 CPU seconds on them and three indexes. So a table is still read over one connection.
More would help only past six cores, and a query by `ctid` would run the functions of the table's indexes. Each table and index is now merged in pieces, on up to eight cores.
In three alternating runs the copy took 11.5 to 12.1 s before, and 10.2 to 10.8 s after.

**A replay spent 70% of its time reading and installing rows,** for 256 KiB of log at a time. `Warm` now gathers the keys of the whole log first, as far as there is room, and reads them in order.
With 640,000 updates among 6 million rows, three alternating restarts took 6.0 to 6.1 s before, and 4.5 to 4.9 s after. The collector took a quarter of what was left. So `Warm` then moved out of the load's
frugal phase, which was not timed. The same gain would leave `archive` at 26 s or more, against a target of 15.

**Each workload passed its audit** at `large`, with a budget of a tenth to an eighth of its rows' size. A run had 300 users and 300 transactions a second for 70 s, beside other tests. Tallyhouse has no such size, and
ran as a tenth of `slice` with `history`, at 1,000 a second.

| | Rows; budget, MiB | Reads of the disk | p50; p99, ms | Results, all right |
|---|---|---|---|---|
| `auction` | 20; 2 | 36,000 | 3.5; 107 | 7,863 |
| `chat` | 60; 7 | 46,000 | 2.9; 58 | 6,259 |
| `issue_board` | 384; 41 | 201,000 | 4.7; 486 | 11,329 |
| `school` | 106; 12 | 138,000 | 3.2; 25 | 3,624 |
| `tallyhouse` | 86; 10 | 24,000 | 19; 1,236 | 37,093 |
| `tracker` | 137; 17 | 29,000 | 2.4; 253 | 3,559 |

With 1,000 users, on the build before this work and on cores that a backfill and tests also used, `issue_board` fell behind: p50 was 16 s and p99 81 s, after 734,000 reads. Its 43,653 results were right.
The cause was not found.

## Next

- Profile run 6. It took 2.7 cores for 30 s, and 3.4 to 3.9 from the first `reprice` on.
- Find what still makes 24,000 reads a second. The log's reads should also go before those of queries.
- Time the first copy and the restart of `archive` again.
- A row that is only updated need not enter the secondary indexes in memory. That is most of an install.
- A build's runs go through all of Pebble's levels.

## Wrong guesses

- Large commits were thought not to be fetched ahead. They were, and the order of staging was the fault.
- The slow start was blamed on Pebble's timer starting a merge amid `Open`. But that holds its lock throughout.
