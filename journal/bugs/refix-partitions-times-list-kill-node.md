# A list of keys over many partitions ended the node

**Found** by a tester of the fixes, before any release. 4,000 keys over 730 tiny partitions took more than 2 GiB.

**Cause.** [Each partition now stayed open](disk-ordered-partitions-load-whole-table.md), with 700 bytes for each range. I had counted only rows.

**Fix.** Past 8,192 ranges in all, one partition is open at a time. Their batches share 16 MiB.

**Cost.** A seek for each range and batch.

**Test.** `TestALongListOfKeysOverManyPartitionsTakesLittleMemory`.
