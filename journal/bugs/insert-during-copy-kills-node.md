# Wide rows that were inserted during a copy killed a node

**Found by** a model, as a lead from [the update during a copy](operator-update-during-copy-kills-node.md).

**How it showed.** On PostgreSQL 18, a node of 1 GiB (`ulimit -d`) copied 3 million narrow rows after a first grant. Meanwhile 2,500 rows of 500 kB were inserted. It ran out of memory, with 125 transactions and with one.

**Cause.** Two. A `Replay` op names a number of changes, and the tables read them all into memory at once: 1,024 in a step, and any number when a backlog is dropped or a new reader finishes a copy. And the backlog was the one table that a huge commit could not rewrite on the disk.

**Fix.** The tables read the backlog in pages of 1 MiB (`store/backlog.go`). Its changes then go the way of any large commit: in slices, and into a rewrite once they pass the bound on replaced rows. The backlog is rewritten like any table. That holds whatever the reader sends.
To keep rewrites rare, the reader also sizes its steps and its commits of small tables to about 4 MiB. A table that is small only on disk is copied as a large one.

**Measured** once each, on three busy cores. The copy ended after 90 s with 125 transactions, and the peak was 590 MiB. With a kill amid it, that was 144 s and 601 MiB. With one transaction and steps of 1 MiB, it was 135 s and 543 MiB. Five rows were checked each time.

**Cost.** Changes of over 4 kB each take more steps. A table that is small on disk and over 4 MiB in memory is read twice. A huge transaction on a table that is being copied rewrites the backlog, while later commits wait.

**Wrong guesses.** Steps of 1 MiB. Each step takes about 50 ms there whatever its size, and one run had not ended after 170 s. Sizing steps in the reader alone would not do: it knows nothing of the backlog from before its stream.

**Test.** `store`'s `TestWideRowsPassThroughTheBacklogOnTheDisk` and `source`'s `TestABacklogOfFewWideRowsIsReplayedInSteps`. The second was not run without the fix. The bounds on small tables have none.
