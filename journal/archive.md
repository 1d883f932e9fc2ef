# Running `archive`

Topic: Tables and windows

## Method

`archive` has 98.7 million jobs, numbered by time, so each of a technician's 435 old ones lies in another block. Its whole load takes a dozen cores, and we had four for PostgreSQL 18, the node and the clients together.
So the runs have all of its rows and both of its large commits, but 3,000 of its 12,500 users and 3,000 of its 20,000 transactions a second:

```text
fanlight bench --workload workloads/tallyhouse --with workloads/additions/history --size archive --nodes 1 --node-cores 4 --users 3000 --tps 3000 --db URL --dir DIR
```

The node had `GOMEMLIMIT=4GiB`, and its sorted files were dropped from the page cache four times a second. PostgreSQL had `fsync = off`. The disk and the machine's other cores were busy.
We seeded with four sessions and built the database's indexes afterwards, in four minutes.

## What it showed

| seen | cause | now |
|---|---|---|
| A restart took 41 s to catch up with an idle database. | A save waited for the merge that takes cleared rows off the disk, and commits waited for the save. That merge drew in all that the copy had left in the upper levels. | It goes on in the background if over 64 MiB may be involved. The record lists those rows until it has ended. The next restart took 4 s. |
| While an index was built, first results took up to 160 s, and all commits were up to 20 s late. | A query that waited for the index held up its user's others, and kept every replaced row. By reading, the brake then slowed the log for everyone. | A new subscription gives up, and starts again when the index is there. A resume, a migration or a commit still waits in place. This was tested, and not run again at this size. |
| Each `reprice` of 40,000 scattered rows made everyone 3 to 5 s late. | 100 µs of CPU for a cold row, of which 60 were the read. | Open. [Reading past the page cache](cold-writes.md#past-the-page-cache) was tried, and taken out. |
| A seventh of the first copy's CPU looked for keys that could not be there. | Each new key was sought by itself. | One read shows that a range is empty. |

## The runs

| build | length | sign-in | delay: p50; p99 | first result: p50; p99 | stall at `reprice` | refusals; resets | peak memory |
|---|--:|--:|---|---|---|---|--:|
| Reads through the page cache, unaudited | 170 s | 220 s | 11 ms; 4.6 s | 7 to 22 ms by query; 6.4 s | 3.1 to 5.3 s | 431; 0 | 2,976 MiB |
| Reads past it, unaudited | 102 s | 110 s | 14 ms; 4.4 s | 10 to 20 ms; 4.8 s | 2.9 and 4.7 s | 149; 0 | 2,719 MiB |
| The same with the packaged collector, audited | 900 s | 191 s | 33 s; 188 s | minutes | 33 to 262 s | 1.25 million; 2,226 | 3,911 MiB |

**The long run fell over at its first `reprice`,** and had caught up within a minute of the writes' end.
The audit compared 102,053 results with the executor's, and none differed. It failed the run all the same, since no user had reached the last commit when its wait ended.
The node's threads ran for 1,200 s, and waited 5,200 s for a core. Beside the short runs' processes, its four cores had the audit's 24 GB copy, and PostgreSQL had an index on `customer_id` for the audit's questions.
The machine's load was 120, against 60. We did not separate those from the build, or take a profile. It needs a run on cores of its own.

## Wrong guesses

- That the first copy's merges came from the record, which shared a file with the first 64 MiB of rows. That is mended, but merges still took 37% of the CPU. Our four seeding sessions had interleaved their keys, as any table that is updated does.
- That Pebble's `Prefetch` would speed up scans. It takes sorted lookups 100 KB apart for a scan too, so it stays off.
