# A rollback hid a setting that came and went

**Found by** a tester of the physical log and the fence, in 16 of 18 rounds amid writes. It is one of three with this cause: see also [the open setting](wal-open-setting-takes-dead-rows-place.md) and [the temporary table](wal-temporary-table-hides-passing-type.md).

**How it showed.** An `ALTER ROLE … SET` was rolled back. Then a procedure set the role's `search_path`, wrote a row, deleted it and reset the path. The subscriber got the row, which her policy hid throughout.

**Cause.** Some catalogs have no cache that a tick could probe, so it counts their dead rows, and took an equal count for no change. The tick after the rollback counted the aborted row, and its scan cleared it.
The undone setting's dead row then kept the count at 1. With a witness that next tick can be 10 s away, and the witness's word that the catalog was written only prompted it.

**Fix.** Where there is a witness, no count is trusted (`distrustCounts`). Each `Change` lists the files that it wrote, and stirs those catalogs if they have dead rows.
A tick may be ahead of the witness, so it then answers only up to the witness's position: for commits, for the changes that it forgets, and for the moment from which a look counts as lone.

Without a witness the counts remain, with their holes mended:

- The running transactions are noted after any change of the count or the rows, and not only after a rise.
- One of them that was rolled back stirs the next tick too, and has them noted again.
- After 200 ms without a tick, or when the witness falls behind, each catalog with dead rows is searched once.

**Weighed.** Dropping the counts, and stirring at every commit that may have written a catalog. Without a witness that is every commit of another database, and every one that the stream has yet to bring.
Each would cost a look, and would reset the readers of a name again for as long as an unexplained dead row stays, which is at least until the slot passes it. Stirring all catalogs at each witnessed change has the same fault on a smaller scale, which is why the files are listed.

**Left.** Without a witness, a row can still be missed if another's rollback is cleared, and its own transaction begins, in the fraction of a millisecond between a tick's list of locks and its scan. Nobody has shown that.

**Also read.** `blindSpan.judge` counts transactions that have ended, which only rises, and `buried.go` counts only dead rows that a slot surely keeps, and doubts any other number. Neither can lose one unit as it gains another.

**Cost.** One more look after a witness falls behind, and a query when a noted transaction ends.

**Tests.** `TestWhatHeldForOneWriteIsDoubtedAmidOtherDeadRows` generates rollbacks, open transactions, temporary tables and vacuums before a flip, with a witness and without. `TestNoOtherDeadRowHidesOneFromTicks` places the ticks itself.
