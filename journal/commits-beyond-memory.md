# Commits beyond memory

Topic: Tables and windows

*From commit 1015f4a9, which never landed. 0.3.0 rewrites tables on disk too, with code that has been mended since.*

## The problem

With [partial tables](partial-tables.md), a row had to come into memory to be changed, and stayed for the history. So a backfill, a bulk load or another key took as much
memory as the table, and a table without a key never left it.

**Method.** PostgreSQL 18 and one node shared three cores with a benchmark and tests, so times are upper bounds. Rows had about 100 bytes. Each run was made once, unless it says otherwise.

## One huge transaction

None of the options that lost was built.

| Option | |
|---|---|
| Save between slices, with the progress in the record | It costs only the changed rows. But the image then has half a transaction, so every earlier reader must be reset, and a peer that takes the files must finish it. |
| Keep the changes as a layer over the old rows | It is as cheap. But every read, save, pack, scrub and build would merge layers. |
| **Chosen: rewrite the table under new numbers** | It costs the whole table, in time and disk. The rest was there for `TRUNCATE`: the old table stays for its readers, and a failure changes nothing. |

One more pass over the parts estimates what each table would bring in. The largest are rewritten until the others fit in the free part of the budget, in half of it, or in 64 MiB.
Rows count at their table's mean size, since an update that leaves a large value alone is small in the log.

The ops are filed in the image under their key and their place. One scan then merges them with the old rows, and the result goes out in runs, as in a first copy. Looking each row up
would cost 26 µs if keys are scattered. Only a row that moves to another key with unchanged values is looked up. Keys that clash send the entry through memory after all.

An update of all 6 million rows, with three indexes and a limit of 768 MiB, peaked at **305 MiB**. Later commits waited 48 s: 15 to file the ops, and 33 to rewrite.
Before, one of only 4 million rows with two indexes peaked at 1,719 MiB.

## Many smaller ones

On PostgreSQL another key has the table copied again, in commits of 4,096 rows. That was thought to be bounded already, and was not: next to no row was evicted.

- The engine's log lets go of 512 commits at a time unless they list changes, and these list none. That held 2 million rows. They now count by `UnlistedBytes`.
- The hand rested for a quarter of `--history` after each lap, even when memory had cut the history to seconds.
- The history counted a new row once, and a cold row's place in the indexes not at all. Both stay for two lengths of it.
- Saves rested for two thirds of their time. They no longer do while the tables are over the budget.

| 4 million rows, two indexes | Limit | Peak before | Peak after |
|---|---|---|---|
| Another key | 512 MiB | 1,297 MiB | 633 MiB |
| A backfill in 400 transactions | 768 MiB | 1,191 MiB | 727 MiB |

The four changes were not measured apart. Nothing holds the log back while a save is late.

## Tables without a key

Their indexes end in the row's slot. A partial one has a serial number in its place, as one more cell of the stored row.

- **A count of copies for each distinct row** would make every insert read the disk, and these tables are mostly logs.
- **Serials in whole tables too** would let a save divide them. But each read would then copy its row to take the serial off.

So a first copy numbers rows as it spills them, and a table that outgrows memory later is rewritten once, at about the size of the budget. A delete looks for its row on the disk
under the writer's lock, and is not fetched ahead.

With a limit of 512 MiB, loading 1.5 million such rows in 15 commits peaked at 593 MiB, and updating as many in one at 528. Their subscribers got updates, and no reset.

## What it assumes

| | Broken on purpose, this fails |
|---|---|
| A save before the commit keeps the new table's numbers, and an index that is finished meanwhile stays out of the old table's record. | `TestIndexesFromBeforeAndAfterARewriteReachTheRecordWithIt` |
| A rewritten table that is replaced again stays for its readers. | `TestRewritesAgainstModel` |
| The writer never touches the record. So a load looks for numbers that it does not list, and never uses them again. | `TestARewriteThroughPowerCuts` |
| Under another key, no row replaces one of an earlier run unnoticed. | `TestARewriteThatFailsChangesNothing` |
| Serials and the hashed columns outlast a restart, and a read tells equal rows apart. | `TestALargeTableWithoutAKeyKeepsEachCopyOfARow` |

`TestColdRowsStayRight` also passed 36 rounds with 48 rewrites, in a build without the floor of 64 MiB. No test of the suite has a whole node rewrite a table.

Format 3 was unreleased, and its record gained two fields.

## Not done

- A change of 3 million rows in 100 million rewrites all of them, for minutes. Layers would spare that.
- A node that restarts before a save has passed the commit rewrites the table again.
- A table with keys that clash is whole.
- A node of 512 MiB still passes its limit, by up to a quarter in these runs.
- A rewrite's runs go through Pebble's levels, as a build's do.
