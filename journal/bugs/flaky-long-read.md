# A test's read outlasted the server's patience

**Found by** a model, which ran the tests on busy cores.

**How it showed.** `TestAReadGivesWayToAMigrationAndNotToWriters` failed with `the read was cut off`.

**Cause.** The test was wrong. Once the writer had ended, the read still had nearly 20,000 rows to take, each in a goroutine of its own. The server ends a read that keeps it waiting for 5 s. Under the race detector those rows took 0.4 to 2.9 s in the runs that passed.

**Fix.** The table has 500 rows, which took at most 0.14 s beside those runs. The pause after each is longer, so the read still cannot end before the statement does. The product is unchanged.

**Test.** That test.
