# A backup role's dump fails on Fanlight's schema

**Found by** a model that compared the guide with the promises.

**How it showed.** A role that had `SELECT` on all of the application's tables, and was neither the database's owner nor a member of `pg_read_all_data`,
got `42501` from `pg_dump` after the setup.

**Cause.** `pg_dump` locks every table and reads every sequence. `fanlight.control` and `fanlight.lease` hold the reader's term. Any login may emit a logical
message, so one that knew the term could forge a heartbeat, and make stale results pass for live.

**Fix.** Every role may read both. A heartbeat also carries a secret of the process that sent it, which is all that its reader believes. The chain's hash
leaves heartbeats out, so two readers still agree.

A tester (a model) then restored such a dump into a database with default privileges, whose holders could call the functions that run as the setup's login.
Those that change a table, a publication or the lease now refuse any login but that one and those with `REPLICATION`. Until the setup has run there, the holders
can still write the control row, which no node reads before that. `TestARestoreIntoDefaultPrivilegesLendsNoPower` shows it.

**Cost.** Every role may use the schema, so only their own privileges guard its functions and views. A role named `fanlight` that is made after the setup
cannot create a table without naming its schema, until the setup has run again.

**Tests.** `TestABackupRoleCanDumpWithoutMoreGrants`, `TestAHeartbeatCannotBeForged`, `TestARestoreWithoutTheEnginesRoleOpensNoFunction`.

**Open.** On a server with an ordinary role named `fanlight` the setup grants nothing to `PUBLIC`, because `"$user"` would lead that role into the schema.
PostgreSQL has no grant to all roles but one, and a grant to each would fail their `DROP ROLE`. The schema also stays closed where default privileges for all schemas give
more than `SELECT`. A tester (a model) showed that a restore would otherwise let their holders write the lease. Nodes take back what newer ones give
(`TestARestoreUnderDefaultPrivilegesOpensNothing`, `TestNodesTakeBackDefaultPrivileges`). `TestABackupRoleCanDumpBesideARoleNamedFanlight` is expected to fail.
