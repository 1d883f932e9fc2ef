# A takeover decoded a huge transaction twice

**Found by** a tester (a model) of the core, as one cause of [slow-recovery](slow-recovery.md).

**How it showed.** A reader took over beside a commit of 1.1 million rows, after a migration during the outage. The whole cluster stayed stale for 45 to 53 s, most of the 60 s in which clients can resume.

**Cause.** A transaction that was open during a migration must be read whole, and a new reader cannot tell when in the outage a migration was. The fence found that only at the commit, after PostgreSQL had decoded and sent all of it.

**Fix.** The stream makes the fence's test while the blocks arrive, and asks for whole commits after 1 MiB of such a transaction (`source/early.go`). The fence still judges each commit.

**Measured,** in one run each on 2 cores, for one node that restarts behind such an insert and a `CREATE TABLE`: it was ready after 11.9 s, against 17.0 s. It asked for whole commits after 1 s, against 6 s.

**Cost.** A needless switch, if the transaction then rolls back or the node already has its commit. The stream is opened once more, and for at least a minute large transactions are sent only at their commits.

**Limits.** PostgreSQL still reads the log up to the first block twice, and decodes the transaction once. Results are stale meanwhile.

**Test.** `source`'s `TestATransactionThatWasOpenDuringAMigrationIsNotReadToItsEnd`.
