# A test raced the end of a table's read

**How it showed.** `TestAReadGivesWayToAMigrationAndNotToWriters` failed if its `ALTER` came after the read had ended by itself.

**Cause.** The test started the statement by polling, beside a read of about a second.

**Fix.** The read's first rows start the statement, and the read is too slow to end before it. The `ALTER` has a `lock_timeout` of 2 s, and the test
asserts `yieldPoll`. That showed a fault: a read that had given way first handed over all that its connection had buffered. It now stops at the next
row.

**Test.** That test.
