# One empty partition reset its parent's readers if the reader changed just after

**Found by** a tester of the core, with a script that swept the delay, and by the recorder as D7. The reader was killed, or its sender ended, 80 to 200 ms after `CREATE TABLE … PARTITION OF`. 5 of 12 rounds had the reset `copy`.

**Cause.** While a partition awaits publication, the logged stamp leaves it out, so that a reader of an earlier release copies it. This release's next reader then did not ask whether it was still unwritten, and copied it too.

**Fix.** It asks about each table that such a stamp leaves out. The answer needs nothing from the last reader: a table that has its first file, with no page, has never had a row. One that was written is copied as before.

**Test.** `TestANewReaderCopiesNoEmptyPartitionThatAwaitedPublication`, which also writes to one afterwards.
