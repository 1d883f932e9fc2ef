# The image as the checkpoint

Topic: Tables and windows

This is the first of five steps toward tables that are larger than memory. [The next ones](partial-tables.md) let tables leave memory, and gave peers files.

## The problem

A checkpoint wrote every row again, so its cost grew with the tables, and nothing could be read from it by key. At 10 million rows it took 10 s at a third of a core ([cluster-log](cluster-log.md)). A prototype had shown that Pebble can hold the cold rows, within 1.3 times of segments of our own that still lacked recovery. So the checkpoint becomes that database first, and meets crashes before any answer depends on it.

## What was built

- `tables/image` has sorted keys behind an interface, with steps that are whole or absent. Pebble gets only sorted files, in one `Ingest` for each step.
- `store` lists the keys that change. `Snapshot.Save` sorts them and writes their rows, with a record of the position, the catalog and `view.missing`.
- The file `checkpoint` is now a label, with the format and the name of an image. A peer's image arrives beside the node's own.

The settings are the prototype's: 8 KiB blocks, MinLZ, Bloom filters above the lowest level, no read sampling, and no merges for dense deletes, with which it merged seven times as much. The cache is 8 MiB until something reads by key.

## Measured

`BenchmarkImage` and `BenchmarkCheckpoint` in `store`: 10 million jobs, on three cores of a busy machine, with a warm page cache. Ranges are of three runs, and the last load is one run.

| | Stream | Image |
|---|---|---|
| A checkpoint after 200,000 scattered changes | all rows | 0.46 to 0.49 s, without later merges |
| The first checkpoint | 0.34 s without compression or disk; about 2 s on a node, measured earlier | 4.7 to 5.0 s |
| A load, on one goroutine until the indexes | | 9.5 and 10.5 s |
| A load, with rows checked and added beside the scan | 7.1 and 7.8 s, from memory and uncompressed | 7.9 s |
| Bytes a row | 22 on a node's seed, measured earlier | 37 |
| The binary | 58 MB | 73 MB |

So a first copy is about 3 s longer for 10 million rows, of which 3.2 of 4.3 CPU seconds are in Pebble's file writer. Step 4 replaces that path. The effect on a cluster's p99 was not measured.

## Choices

**Keys, not versions.** The prototype queued version numbers, which needs a pin at the last flush. A stalled disk would then hold old rows past `MaxPastBytes`. A key takes 9 bytes and itself, and costs one lookup at the save. Step 2 needs the pin anyway, for tables that lose rows from memory, and can add it for those alone.

**A table is written whole, under a new number,** whenever following its rows would be another special case: after a truncate, a new key, slices, a dropped column, or more changes than rows. Its old number is one span to clear. Keys of tables without a primary key end in slots, which a load deals anew, so those are written whole at their first change after one. A digest of the row as the key would avoid that, but changes with each added column. A load also compares each stored key with the one that it computes, so a later change of the key encoding costs a rewrite and not a wrong row.

**Pebble runs on `vfs.Dir`,** with a prefix in place of a directory. So the watch for stalled calls, the wait for file descriptors and all existing tests of disks cover it.

**Pebble is not told that the disk failed.** It ends the process if it cannot write its manifest, and panics if it cannot sync its directory. Parking its goroutine would hold its locks for ever. Instead the first failure stops all changes, as a crash would, and our own calls report it. That also tells damage from failure: any error of Pebble's with a sound disk is damage.

**A peer gets entries, not files.** That is written once for Pebble and the fake, checks every block on the way out, and does not tie peers to one file format. It cannot resume, and runs at the pace of the first checkpoint, which is too slow for 100 million rows in a minute. Files must replace it by step 4, behind `Send` and `Receive`. The first line of a transfer has the format.

**0.2.0's checkpoints are converted.** The plan allowed fetching them afresh, but the transfer changes too. Raising the peer protocol would have cost every cluster a full stop and a new copy. The conversion is 50 lines, because the stand-in keeps the stream's reader.

**The pace is still by bytes of log,** not every 20 s. That needs no clock, so the simulation runs the real rule.

## What the tests found

- Pebble moves a marker by making one file and removing another, with one sync after both. A disk that keeps any subset of unsynced names can lose both. `beforeMarker` syncs between them, and `TestATornDiskHasWholeSteps` fails without it.
- I expected a cleared and merged span to be gone. Its files' first and last keys were still in the manifest, and a primary key can be an address. Only opening the database again surely starts a new manifest, so `Reclaim` does that once no scan is running.
- Pebble makes an empty `*.log` even with its log off. The fault test of damaged logs picked that file. It is now stored as `*.wal`.
- After a failure Pebble retries its own merge without end, and with one merge at a time `Reclaim`'s never got a turn. `TestATornDiskHasWholeSteps` hung on that once, through a million tries. `Reclaim` now ends at the first failure.

Tests from outside found no wrong row. Two nodes on PostgreSQL met 45 kills, with 18 fetches from a peer and 169 checkpoints. Their tables had duplicates, swapped keys, keys that are equal only under their type, truncates and migrations. A conversion was killed at six moments, and a merge was failed by a limit on file size.

## Deleted rows

No merge need ever reach a deleted row in a quiet table, where 0.2.0 dropped it with the next checkpoint. So the record counts the saves since a table's first changed row, and after 64 the table is written whole. That is about 2 GiB of log, which is how long the log itself keeps the row by default, and the count survives restarts. The cost is one paced rewrite of each changing table for that much log. Its effect on a cluster's p99 was not measured.

Merging everything instead would need no second copy on disk. But it is not paced, and a delete's own key can stay in a file that is only moved down. Step 5 must solve that, since it cannot rewrite large tables.

## What it assumes

- Every change goes through `Store.write`, and the primary index's key names a row. `TestSavesAgainstModel` fails if a new key, a slice or a reloaded table without a key is left out.
- A short row's missing values come from the record. The model seldom gets there, so that has its own test.
- A manifest that lost its end gives an earlier step, and no error. That is a right image of an earlier position. `Replica.recover` refuses it if the log does not reach back to it.
- `Open` no longer reads every byte. A node with a damaged image counts as holding its log until the load finds the damage, seconds later.

## Limits, and the next steps

- Rows of 32 MiB raised the peak by 420 MiB in a write, 590 MiB in a merge and 140 MiB in `Send` (the image alone, `GOGC=20`, one run). Large values should lie outside Pebble's blocks.
- A step's file runs from the record to the last table, so `Reclaim` may merge tables that did not change. The first truncate of a tiny table rewrote all 45 MiB of an image, in 2 s. 0.2.0 also wrote everything then.
- A merge that fills the disk leaves its unfinished file, and Pebble writes a manifest before it removes that. So the image opens again only once some space is freed. Removing the file first would only let the merge fail again.
- Damage that appears later is found only by a merge, a peer or a restart. There is no check in the background.
- Step 2: keys have a byte for the index, and `writeIndexes` has each index's changed keys for a list like `unsaved`. The interface lacks point reads and backward scans. The record lacks counts and `tally`, which a load computes today.
- Step 5: whole rewrites must not be the answer for large tables.

## When the checkpoint moves and is checked, and older versions

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

The checkpoint moves on after each 32 MiB of log, or a quarter of `--max-log-mib` if that is less, by writing the rows that have changed. A table that is all in memory is written whole after a huge transaction, a change of its key or a dropped column. One without a primary key is also written whole once after a restart. So is a table 64 checkpoints after its first change, which takes its [old values](../docs/operations/security.md#deleted-rows) off the disk.

A node reads all of its checkpoint a minute after its start and then daily, at up to 32 MiB a second, and replaces one that is damaged.
If its log is damaged before the checkpoint, it gives up only that part, as long as it can find where the rest begins.

If a checkpoint's transfer breaks, the node keeps the files that are whole until it restarts, and the same peer sends only the rest.
Another peer starts from its first file, and those files take room until it has sent more.

The checkpoint also moves on `--history` after a table is dropped, emptied or left out, and the log up to there is then deleted, so that its rows leave the disk. A [large table](../docs/operations/large-tables.md) waits until nothing can read it, which takes another `--history` and up to 512 commits. What a node needs to catch up is spared, until 15 to 30 s after it last took any. Writing rows uses at most a third of a core, and merging files at most one. Either can take up to 20 times the largest row in memory. A node whose tables are a whole log behind takes no more batches until they catch up.

Each block of the image has a checksum, which is checked whenever it is read: at a start, for a query, in a merge and when a peer takes the checkpoint. A node that finds damage gives its copy up, and takes a peer's or copies the database.

Every file, the control row and the peer protocol carry a version. A node refuses a later one, and leaves the data alone. It converts the checkpoint of 0.2.0, from its own disk or from a peer. It counts a still earlier release's as none, refuses that release's peers, and takes over its lease, with a new history, once that has stood still for 3 s. So releases that differ in these cannot be upgraded one node at a time. The exception is 0.2.0's peer protocol, which nodes still speak.
