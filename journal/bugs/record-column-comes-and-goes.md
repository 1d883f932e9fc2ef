# A column that came and went had its table copied

**Found** by the recorder. An unread column was added and dropped between two looks, amid writes. That gave 20 resets, and 2 of 41 steps.

**Cause.** No look saw the column's name, so it could have taken over any name in a query. And the decoder refused every row once columns had both come and gone.

**Fix.** The name is still in an index of `pg_attribute`. Counting dead rows in ranges spells it out, a letter at a time. The usual count then checks that no dead row is left over, so a wrong search can only cost the reset.
Only that name and whole rows are in doubt. The decoder needs no name for fields after the last column that stays, and [has names](catalog-drop-then-add-copies.md) for most others.

A doubt of "any name but these" was the other way. It would have reset most joins, and changed what nodes are sent.

**Cost.** 95 scans of that index for each letter, only if a dead row has an unknown name. Names outside ASCII, or over 256 letters in all, still reset the table's readers.

**Still open.** A table without a key is copied when it loses any column. Nodes tell its rows apart by all their values, so they would have to rewrite their own. That was not built.

**Tests.** `TestAColumnThatCameAndWentConcernsWholeRowsAndItsName` and `TestAColumnThatComesAndGoesNeedsNoCopy`. `TestATableWithoutAKeyLosesAColumnWithoutACopy` is expected to fail.
