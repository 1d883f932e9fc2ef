# VACUUM FULL of the database reset readers

**Found** by a tester: six runs gave 8 resets among 6 readers.

**Cause.** It rewrites `pg_class` too, and a row's updates were counted from its last place. Those places also stayed out of date until the next change, which then reset.

**Fix.** Across a rewrite, all versions that lead to the row are counted, less those that earlier looks saw replaced and that a slot surely keeps. A look that finds no change reads the places again if a file is new.
Counting the index's dead entries, as was proposed, would leak: an update after the rewrite may make none.

**Cost.** One question for each place in `pg_class`. Past 500 pages it is not asked, and the reset stays.

**Test.** `TestUpdatesAreCountedAcrossARewriteOfTheCatalogs`.

## It came back

After the witness, the tester's check had resets in 2 of 13 runs, against 0 of 12 on 0.3.0. We saw it in 1 of 27, and only on starved cores.

**Cause.** A replaced version counted as kept only if the slot kept all that was deleted from the look's *floor* on, which is the oldest transaction of the round before. The slot had come to rest between that and the vacuum of two tables.
Their versions were there and not expected, so one update looked like two. We did not show why that became more common. Rounds that fail on a catalog's lock leave the floor behind.

**Fix.** The next version's `xmin` says exactly which transaction replaced a row.

**Limit.** If the slot lets go of a version between the rewrite of `pg_class` and the look that follows, that version is still counted. This is by reading, and we did not see it.

**Test.** `TestARowThatTheSlotOnlyJustKeepsIsCountedAcrossARewrite`.
