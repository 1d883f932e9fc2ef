# A node of 0.3.0 served a left-out column

**Found by** a tester of operations (a model).

**How it showed.** With the new nodes stopped, one of 0.3.0 started on an empty directory. It took the lease, copied the column and served it.

**Cause.** The reader drops columns, and the schema still serves earlier readers, for the sake of rolling upgrades.

**Fix.** `fanlight.check_release()`, which those call before they describe anything, fails while a column is left out.

**What remains.** d8a877a4 makes the same call, leaves columns out, and must run on through its upgrade. So a database that it has prepared is exempt, and is as open to 0.3.0 as it was then.
To tell the two by the texts of their statements was weighed: the statement that makes this call is the same in both.

**Cost.** If the first setup of an upgrade from 0.3.0 leaves out a column, results are stale until a new node reads the log.

**Test.** `TestNoReaderThatHoldsAllColumnsRunsWhileOneIsLeftOut`.
