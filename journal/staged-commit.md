# What is left of a large transaction at its commit

Topic: Latency and load

## Problem

Every later commit waits while the 40,000-row update is applied and routed. At `slice` that took about 13 and 4 ms, and each ms made about 230 deliveries late.
Routing took 25 ms when [the forecast](forecast.md) was lost. The aim was 5 ms for both. At `slice` the update now takes 3 ms from the fence to the engine, and about 4 more to route, so **that is still missed.**

Figures are from Go benchmarks on three cores of a busy machine, with the builds taking turns three times. [The slowest per cent](slowest-per-cent.md) has the runs at `slice`.

## A forecast that was ended by others

Guesses do not wait for the fence, so they overtake commits that changed their rows just before. A forecast used to outlast 32 small ones. That count has no basis: it grows with the fence's delay.
One such commit of 256 changes also ended it, and so did the commit of any other foreseen transaction, on any table.

Now each table's forecast ends by itself: when a commit uses it, when others have changed half of its rows, or after 10 idle seconds. A commit may use it only with a change for every four guesses that are left.
`BenchmarkRoutingAnOvertakenUpdate`, with 50 such commits, takes **3.0, 3.0 and 2.9 ms against 9.8, 10.2 and 9.7.**

The store had the same fault: any commit with parts ended the guesses of all open transactions, whose commits then staged everything again, for about 50 ms. Now the stage lasts until commits have taken half of its ops.
It cannot last for ever, since nothing tells it of a rollback, whose claims keep those rows from being guessed at again.

The cost: after a large rollback, transactions on its table of under a quarter of its size are routed row by row, until its guesses end. Of two of a like size on one table, the second to commit still loses its guesses.

## Applying

`BenchmarkStagedBulk` has the join of the parts, and `Apply`. Staging takes 52 to 56 ms with every build.

| | ms |
|---|---|
| before | 15.6, 15.8, 15.5 |
| a part keeps its changes and its keys for the image, by table; the commit checks and copies them on every core, and drafts no op | 9.8, 9.1, 9.6 |
| and the parts are not joined | 8.9, 8.8, 8.6 |
| and the check sums up the changes, in place of five more passes | **7.3, 7.6, 7.7** |

What is left, by timestamps in another run:

| checking | numbering versions, on one core | writing them | keys | listing the changes | clearing the draft |
|---|---|---|---|---|---|
| 0.8 | 1.8 | 2.7 | 0.6 | 0.5 | 0.4 |

Two more ideas had two runs each, and were dropped. Numbering and writing together took 4.9 ms in those runs.

- **Write one piece while the next is numbered:** 7.1 ms. A pool's counters share a cache line with the pointer that every writer reads. With padding it took 4.2 and 4.3, which needs idle cores and adds 112 bytes to every pool.
- **Skip the old version if it was behind the horizon when it was guessed:** 4.8 ms, so no gain. We had taken that miss for a fifth of the writing.

## What it assumes

- A guess holds while its view is current and its old row's header names a version. If the view has changed, the table is netted as if nothing was staged.
- No two guesses that are used have one row. A claim is never given up before the stage ends.
- The image gets exactly the keys of the changes. So a part lists its keys again if a guess that was made again has gained or lost its effect.
- Ops on different tables may be taken in any order, unless one truncates, sets the catalog or replays. Such a commit uses no guess.

`TestGuessesAmidEvictionsMigrationsAndRestarts` gives the same entries to a store that guesses and one that does not, and compares commits, rows and the image.
We planted ten bugs. It, or a smaller test, failed without the check of the header, of the view, of a renewed claim or of a joined slab, with stale keys, with either sum wrong, and with either of the forecast's old rules.
The tenth goes on filling a joined slab, which only costs a copy.

## Versions that are written while it is open

A guessed update gets its version at once, which leads its slot and begins at a position that no reader has. Readers are unchanged, and only `find` must skip it. Whoever changes the row first overwrites the slot, and fails the guess.
The commit stamps its position on each version, and the head publishes them. Later commits retire the replaced rows, a part each. The new rows lie in ordinary slabs, which the table's memory counts, so loose slabs go.

| ms | at the commit | left for later commits | staging |
|---|---|---|---|
| the tree | 7.0, 7.1, 7.5 | | 52, 52, 53 |
| with that | **3.2, 3.2, 3.4** | 4.4, 4.4, 4.8 | 61, 58, 60 |

So it moves the work, and adds some. We had expected a gain of 1.5 ms, before we saw that retiring can wait: the commit had claimed those rows, so no other guess relies on their headers.
We did not build one stamp that all versions share. It would add a branch to every read, to save one pass.

The store's tests caught four of five planted bugs. A review before it landed added these:

| | outcome |
|---|---|
| The fifth bug frees a version while a reader may hold it. | `TestAnAbandonedVersionIsNotReusedUnderAReader` fails with it. |
| Each later commit retired one part, so the 4.4 ms fell on just the commits that had waited. | Rounds of vacuum do it, over about a second. |
| Nothing bounded the parts that wait, if all commits are large. | Staging first retires as many rows as it brings. A test fails without that. |
| The queue of those parts kept up to 256 that it had given out, with their tables. | It clears them. A test fails without that. |
| A deleted row's slot may lie in a released chunk, which reads as version 0. | We had planned a guard. It needs none, since nobody reads a free slot. |

The keys for the image are now stamped on every core, and their chunks are taken over without a copy. We did not time that by itself, nor the further step that a read takes for a guessed row.

## Its neighbours

A batch used to be applied whole before any of it was passed on. So commits just before the large one waited for it, and it waited for those behind it. Now commits are passed on before a large one, and after
every 32 KiB of rows. The brake still comes only once in 16 MiB, since it may wait for a whole round of saving. This was not timed by itself either.

## Inserts

One insert used to have its whole table netted at the commit. Now an insert has a guess too, which holds if no row has its key then. That also keeps it apart from every update and delete, whose guesses need the row to exist.
Only two inserts can meet, so each claims its key. The tests fail without the look for the key, without the claim, and without its key for the image.

## Not done: commits that edit an index

Only an update that leaves every index alone is so quick. These are ms at the commit in `BenchmarkStagedBulk`, for 40,000 rows on four cores of a busy machine, in three runs by turns:

| | no indexed column | a column of two indexes | inserts | no indexed column, and 1% inserts |
|---|---|---|---|---|
| with linked versions | 2.9, 3.1, 3.8 | 126, 127, 130 | 61, 63, 73 | 29, 31, 32 |
| and rows are asked for ahead | 2.6, 3.0, 3.8 | 118, 124, 127 | 62, 62, 71 | 28, 29, 30 |
| and inserts have guesses, as now | 3.2, 3.3, 3.7 | 118, 120, 121 | 52, 53, 62 | **8.2, 8.3, 9.2** |
| and the next leaf is asked for; not kept | 2.5, 2.9, 3.3 | 116, 117, 120 | 49, 51, 52 | 7.9, 7.9, 8.3 |

Guessing at inserts raises their staging from 6 ms to 28, so it adds work in all. The last row's gain is no more than the first column's, which it cannot affect.

**That is the harder case, and the commoner:** the timed transactions of `tracker`, `issue_board`, `chat` and `school` insert, or change a status. Of the second column, two thirds is rewriting leaves, a fifth making keys and a twelfth sorting them.

- Making and sorting the keys while the transaction is open would save at most a quarter.
- The floor needs entries that are written while it is open, as versions are. But an entry has its interval in a leaf that other commits copy, so there is nothing to stamp.
  It could begin or end at a ticket, which a reader looks up only if the leaf's newest position is one. That changes every reader of a tree, and was not tried.
- A change of key, a row that comes twice, or an insert into a partial table still has its whole table netted at the commit.
- Routing's check of the guesses runs on one core, for about 1 ms.
