# A busy new table without a key leaves its readers stale

**Open. Found by** a tester of the operator's tools, [with a partition](waiting-tables.md).

**Cause.** Publishing it takes `REPLICA IDENTITY FULL`, and so an exclusive lock, for which the reader queues only 20 ms. `status` names the table and the remedy.

**Considered, and not built.** Publishing its inserts alone needs no identity, but its updates would then leave no trace in the stream. Ending its queries with an error would turn a wait that ends by itself into a failure.

**Test.** `TestABusyTableWithoutAKeyIsPublished` is expected to fail.
