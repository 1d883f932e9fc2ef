# The heartbeat cancelled long queries on a hot standby

**How it showed.** A query of a minute on a standby with default settings was cancelled after 32 s, whatever it read.

**Cause.** The heartbeat updated a logged row ten times a second, and each pruning of its page conflicts with all older snapshots.

**Fix.** The table is unlogged. Each change of the lease also keeps the term in the sequence `fanlight.lease`, and the version and document in its
comment. A node or the setup puts the row back from those after a crash, a failover or a `TRUNCATE`. Running the setup converts the table of an
earlier release. A large object was rejected, because `--exclude-schema` does not leave it out of a dump and `pg_read_all_data` cannot read it.

**Cost.** The setup must be run again. A change of the lease is a `COMMENT`, which the application's event triggers see unless the setup's login may
skip them. Any login can read that comment, which has the nodes' peer addresses and not the term.

**Test.** `TestHeartbeatsLogNoRowAndNoPublicationHasThem`, `TestTheLeaseOutlastsACrash` and `TestTheSetupKeepsTheLeaseOfALoggedTable`.
