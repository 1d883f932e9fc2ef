# Two harmless changes in one look have their table copied (open)

**Found** by the recorder, as D7x, or as P8 with D7. Either change alone costs nothing. A reader sees both in one look if they come in quick succession, or while it is starved or absent.

**Cause.** There are two, and each was reproduced alone.

| the changes | why the table is copied |
|---|---|
| A column is dropped, and one of the same name is added, amid writes in one transaction or without the physical log. | A row in between has the same fields whichever of the two it had, and no [position](history-two-unused-columns-copy-table.md) tells them apart. |
| A column that nodes hold is added, beside `VACUUM FULL` or `TRUNCATE`. | The table has a new file and a new column, as after a rewrite that computes values. [A dropped one is spared](history-vacuum-full-after-column-copies-table.md). |

A new reader now takes the drop's position from [its search of that log](../retracing.md), so an outage is no longer a third way: `TestANewReaderKnowsWhichCommitsHadAColumnThatWasDroppedAndAddedAgain`.
The recorder had one more such copy beside a bulk commit and a fault of the standby node. That was not traced.

**Why it is open.** A wrong guess in either would keep wrong values, and the catalogs at the two looks do not give the order of the changes. The physical log has it.

**Cost.** The table's readers are stale during the copy, and then get the reset `copy`.

**Tests.** `TestAColumnThatIsDroppedAndAddedAgainNeedsNoCopy` and `TestATableThatIsVacuumedAndGetsAColumnNeedsNoCopy` are expected to fail.
