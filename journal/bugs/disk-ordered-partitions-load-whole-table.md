# An ordered search of partitions ended the node

**Found** by a tester of large tables. It passed 1.6 GiB in four partitions, on a node of 1 GiB.

**Cause.** Each partition was read in batches that grew fourfold, with no bound.

**Fix.** Each is read by a coroutine that waits with its next row. They share [one read's memory](disk-search-loads-whole-table.md).

**Cost.** A goroutine for each open partition. The tester's run peaks at 574 MiB.

**Test.** `TestAReadHoldsLittleOfWhatItPasses`.

**Not taken.** With bounded batches, an order that has no index would scan its partition once for each batch.
