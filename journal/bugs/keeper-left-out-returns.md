# Left-out tables and columns were served after a restore or `pg_upgrade`

**Found by** a tester of operations (a model), in three ways.

| case | cause | fix |
|---|---|---|
| A column is renamed while nodes are stopped, beside a `pg_upgrade` or before a restore. | It had lost both its name and its table's OID. | The record notes its two neighbours, and a dump keeps the order of columns. If its name is gone after a restore, those between them stay out. |
| So is a table moved to another schema. | The same. | A table that the census lacks stays out if it, or its key, bears the name of one that has vanished. |
| A dropped partition comes back by `pg_restore -t`, without its parent. | Only the parent had explained it. | The schema's note keeps the last 2,000 such names. |

A tester of this fix had two more leaks: a new column under the old name, and a neighbour that was dropped and added again. Names alone had been trusted.
A name now counts only where the old column or neighbour could stand.

**Weighed.** The column's number shifts in a dump if an earlier one was dropped. All names of each table would be a megabyte to parse at 4,000 tenants.
An alias for each dropped partition would make a publication a day.

**Cost.** If such a column was dropped instead, a new or renamed one in its place stays out, until the pattern is taken away once. If it was renamed and its left neighbour has gone, all earlier columns stay out, and a key among them has its table refused.

The right neighbour alone had been trusted too, and a new column under its name then revealed the renamed one.
So can a new left neighbour still, if earlier drops have left a gap for it: `TestANewNeighbourRevealsNoRenamedColumn` is expected to fail. Noting the rank among live columns is the fix to try.

**What else remains** is [listed](known-32.md): a table that is renamed and restored while no node runs, and has no key that bears its name.

**Tests.** `TestARestoreRevealsNothingThatWasRenamedWhileNoNodeRan` and `TestADroppedPartitionThatIsRestoredByItselfStaysOut`.
