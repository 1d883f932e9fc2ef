# A frozen database still had a reader

**Showed.** With PostgreSQL's processes paused, `fanlight_reader` stayed 1 and `FanlightNoReader` never fired.

**Cause.** The role was shown for as long as the node believed that it held the lease.

**Fix.** It is shown only while a heartbeat has succeeded in the last 5 s.

**Test.** `TestNobodyCountsAsTheReaderWhileTheDatabaseIsFrozen`.
