# What is left of a large transaction at its commit

Topic: Latency and load

## Problem

Every later commit waits while the 40,000-row update is applied and routed. At `slice` that took about 13 and 4 ms, and each ms made about 230 deliveries late.
Routing took 25 ms when [the forecast](forecast.md) was lost. The aim was 5 ms for both, and **it is missed:** applying alone takes 7.5 ms in its benchmark. A design that has not landed takes 3.2.

Figures are from Go benchmarks on three cores of a busy machine, with the builds taking turns three times. No run at `slice` has compared them.

## A forecast that was ended by others

Guesses do not wait for the fence, so they overtake commits that changed their rows just before. A forecast used to outlast 32 small ones. That count has no basis: it grows with the fence's delay.
One such commit of 256 changes also ended it, and so did the commit of any other foreseen transaction, on any table.

Now each table's forecast ends by itself: when a commit uses it, when others have changed half of its rows, or after 10 idle seconds. A commit may use it only with a change for every four guesses that are left.
`BenchmarkRoutingAnOvertakenUpdate`, with 50 such commits, takes **3.0, 3.0 and 2.9 ms against 9.8, 10.2 and 9.7.**

The store had the same fault: any commit with parts ended the guesses of all open transactions, whose commits then staged everything again, for about 50 ms. Now the stage lasts until commits have taken half of its ops.
It cannot last for ever, since nothing tells it of a rollback, whose claims keep those rows from being guessed at again.
A loose slab may now join its table while it has another transaction's rows, and be retired before that commits. So those rows are copied out of it.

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

*From commit 18a9a8c2, which has not landed: it could give wrong answers, and no independent tester has had it.*

A guessed update gets its version at once, which leads its slot and begins at a position that no reader has. Readers are unchanged, and only `find` must skip it. Whoever changes the row first overwrites the slot, and fails the guess.
The commit stamps its position on each version, and the head publishes them. Later commits retire the replaced rows, a part each. The new rows lie in ordinary slabs, which the table's memory counts, so loose slabs go.

| ms | at the commit | left for later commits | staging |
|---|---|---|---|
| the tree | 7.0, 7.1, 7.5 | | 52, 52, 53 |
| with that | **3.2, 3.2, 3.4** | 4.4, 4.4, 4.8 | 61, 58, 60 |

So it moves the work, and adds some. We had expected a gain of 1.5 ms, before we saw that retiring can wait: the commit had claimed those rows, so no other guess relies on their headers.
We did not build one stamp that all versions share. It would add a branch to every read, to save one pass.

The store's tests pass, and `TestStress` and those of staging also with the race detector. They caught four of five planted bugs. Before it lands, it needs:

- A test for the fifth, which frees a version while a reader may hold it.
- A bound on the parts that wait to be retired. A commit retires two for each of its own, which is too few if all commits are large and on many tables. It also does that before its own work.
- A guard in `unlink`: a deleted row's slot may lie in a pool's released chunk, which reads as version 0.
- A measure of reads. They take one more step for each guessed row, and these versions have no `far`.
- Runs on PostgreSQL, under faults and at `slice`.

## Not done

- An insert or a change of key still makes its table be netted at the commit, and edits of indexes are always made then.
- Routing is as it was. Its check of the guesses runs on one core.
