# A look in five round trips

Topic: Following PostgreSQL

## Problem

No commit after a migration passes until a look has described it. A look sent its statements one by one, and the driver prepared each in a round trip of its own.
A backfill also had the stream opened again, since its transaction "was open during a migration": its own. And each temporary table took a look.

`BenchmarkPause` in `source` has the longest delay of another table's commits, which come every 5 ms. Each figure is the mean of two migrations, on four cores of a busy machine with PostgreSQL 18.
The figures in round trips are at 40 ms through a proxy, and include about two of the server's own time. The backfill has 5,000 rows.

| | before | stages alone | now | 200 tables, ms: before | now | 4,000 tables, ms: before | now |
|---|--:|--:|--:|--:|--:|--:|--:|
| a policy | 28 | 14 | 10.3 | 137 | 124 | | |
| a column | 62 | 14 | 9.5 | 113 | 103 | 774 | 740 |
| a function | 25 | 14 | 10.9 | 113 | 101 | | |
| a table | 26 | 13 | 10.0 | 105 | 98 | 740 | 738 |
| a column and its backfill | 60 | 52 | 10.1 | 241 | 101 | | |
| a temporary table, dropped at commit | 23 | 14 | 0.7 | 51 | 2.0 | 363 | 3.1 |
| one that lasts | 14 | 7 | 0.8 | 34 | 2.2 | 171 | 4.5 |

The first two columns ran beside tests, so they have more of the server's time than the third.

## Stages

After the tick come the versions, then the dead rows and the inventory, the histories and dependents, the description, and the position. A glance then lets commits pass, since the witness now vouches after any round that succeeds.

| what stood in the way | what we did |
|---|---|
| The wait until visible migrations have told the session came before all else, and could loop. | The versions rest on the snapshot alone. They are read first, inside a savepoint whose rollback lets go of the catalogs' locks. The wait is asked about after that, and is nearly always over. |
| The rows' digests needed the list of followed tables. | One statement gives both. |
| Each count of kept rows asked for the slots. | Each stage ends with that question, and the counts are pure functions. |
| First uses were prepared. | A new session prepares 60 in one round trip, which takes 20 ms. The driver has no call for that, so a batch does it that fails before it runs. |

| not built | why |
|---|---|
| Looks on another session, beside the stream | Commits before a change pass anyway, and those after it need the look's answer. What could have run beside were false alarms, which are now avoided. |
| The position in the description's batch | It saves one of eight, and must be asked again after any later read. |
| A function on the server | It would tie each change of the look to a new setup. |

**Wrong guess:** that round trips were the pause. Beside the database they were a tenth of it. At 200 tables the description takes half, though one table has changed: 35 ms for that table and the names, and 18 for the built-ins and the followed tables.

## A backfill keeps its stream

The sender can print an early transaction's rows in a form from before *another's* migration. A stamp knew only a position after all changes. The gate now keeps the witness's last 256, with their transactions.
The stream is kept if no other's lies between the first row and the commit. Its own counts too if it changed an enum's labels, a publication or anything else that locks no table, since another transaction's rows can then bring the old form back into the sender's caches. That is by reading.

The same history makes a look *lone* on a busy server, where commits that the stream had yet to bring counted against that.

**Wrong guess:** that the witness is never behind the stream. Under the race detector it was, and the stream was opened again. Such a commit now waits for it, for up to 3 s.

## Temporary tables

The log notes the place of each row that is written to a catalog, and the next record has the row. The witness reads those of nine catalogs, also from a page's image. A transaction is inert if each row that it leaves
belongs to a temporary relation, and each older one that it deletes did. A row that it adds and deletes again counts in no catalog.

| option | verdict |
|---|---|
| Make the look cheap, as in [large catalogs](large-catalogs.md) | That reached 143 ms at 4,000 tables. |
| Only cancel rows that came and went | It misses a table that outlasts its transaction. |
| Ask the server about the rows' places | The rows may be gone by then. |
| **Read the rows** | Chosen. Of 187 random transactions on temporary relations, 183 are inert, or 151 under `wal_compression`, whose images are not read. |

Temporary tables still stir the probes, and left dead rows that made the fence tick every 0.1 s. Those counts now wait while the witness clears writes. The tick of every 10 s still finds an alarm, so it comes later after a slow round, up to a minute.

**Limits.** A table from before the witness takes a look when it goes. After `VACUUM FULL` of a catalog, only rows that came and went are inert there until the next witness. With less than a write a second, ticks and their looks go on as before.

**Found by reading:** a row that was rolled back can lose its place to another transaction's, and would have been taken for it. Any new row now clears its place.

## The workload

With `additions/reports` at `slice`, the p99 was 66, 59 and 65 ms in three unaudited runs of 45 s at 384e6774. Other runs of that day without it had 30 to 40, so **the aim of 1.2 times is missed,** though the median stayed at 3.2 ms.
A later trace put nearly all of that on the look after each refresh. The batch job showed nowhere. The commits that queue meanwhile take half as long again to apply, and as long to deliver.

On busy cores, 34 ms of a look of 102 described the names, beside 49 for the settings. A refresh changes neither. They are now left out if the look is lone, and only materialized views and their indexes have changed, under the same names.
Names that mention the view are still read. The look must be lone because a function's body may have been printed during a rename that was then undone.

| one unaudited run of 45 s each | the two refreshes' looks, ms | deliveries in 10,000 that took over 35 ms, apart from the update's and a collection's | p99 |
|---|---|--:|--:|
| before | 162, 94 | 86 | 62 |
| now | 81, 45 | 44 | 36 |

**The aim is still missed.** What is left is the versions, the dead rows, the view's description and the list of followed tables, at about 10 ms each. The routine tick also finds the temporary tables' dead rows, and its look takes 40 ms.
To hold nobody up, a look would have to run beside the stream while the witness vouches that only an unserved view has changed. That was not built.

## A new tenant beside 4,000 tables

It holds others for 1.2 s: a look of 0.9 s, and one of 0.7 s once it is published. Each has about 190 ms of versions, 150 of dead rows and inventory, 270 of followed tables and 100 in Go.
With the other tenants' names it took 4.5 s. Its indexes and sequences have namesakes, and every table that mentioned one was described again.
Those are now spared while the name's older objects are as they were, which gives 1.5 s, and passes `report-new-tenant-stalls`. [Large catalogs](large-catalogs.md) was not rebuilt.
