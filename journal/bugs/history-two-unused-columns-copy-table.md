# A column that is dropped and added again has its table copied

**Found by** the tester who recorded clients under faults. With a reader that was a second late, `DROP extra` and `ADD extra` amid writes reset all readers of the table, in 6 of 6 rounds.

**Cause.** One look saw both changes. A row in between has the same fields whichever of the two columns it had, so the decoder could not place it.

**Fix.** A drop locks its table, so each commit before the drop's has the column, and none after it. The column's row names that transaction, and the witness has its position. The fence tells the decoder which side each commit is on.

| option | why not |
|---|---|
| Compare transaction IDs | They give the order of first writes, and not of commits. |
| A row without the column shows that later ones lack it too | That leaves the first rows unplaced, and says nothing if no write came between the changes. |
| Log the positions for the next reader | After a failover they could be another history's. A new reader searches the log itself. |

**Cost.** Such a look asks one more question, and waits up to a second for the witness.

**What remains** is [listed](record-two-changes-copy-table.md): both changes in one transaction with writes, and a reader without the physical log.

**Tests.** `TestAColumnThatIsDroppedAndAddedAgainInOneLookNeedsNoCopy`, and `TestARowIsPlacedRightlyOrNotAtAll`, which now also says of some columns whether a row has them.
