# A backup role's dump fails on Fanlight's schema

**Found by** a model that compared the guide with the promises.

**How it showed.** A role that had `SELECT` on all of the application's tables, and was neither the database's owner nor a member of `pg_read_all_data`,
got `42501` from `pg_dump` after the setup.

**Cause.** `pg_dump` locks every table and reads every sequence. `fanlight.control` and `fanlight.lease` hold the reader's term. Any login may emit a logical
message, so one that knew the term could forge a heartbeat, and make stale results pass for live.

**Fix.** Every role may read both. A heartbeat also carries a secret of the process that sent it, which is all that its reader believes. The chain's hash
leaves heartbeats out, so two readers still agree.

A tester (a model) then restored such a dump into a database with default privileges, whose holders could call the functions that run as the setup's login.
Those that change a table, a publication or the lease now refuse any login but that one and those with `REPLICATION`.
`TestARestoreIntoDefaultPrivilegesLendsNoPower` shows it.

**Cost.** Every role may use the schema, so only their own privileges guard its functions and views. A role named `fanlight` that is made after the setup
cannot create a table without naming its schema, until the setup has run again.

**Tests.** `TestABackupRoleCanDumpWithoutMoreGrants`, `TestAHeartbeatCannotBeForged`, `TestARestoreWithoutTheEnginesRoleOpensNoFunction`.

## The two cases that stayed closed

The first fix granted nothing to `PUBLIC` beside an ordinary role named `fanlight`, whose `"$user"` would lead into the schema. Nor did it where default privileges for all schemas give more than `SELECT`,
since a restore hands those to everything that it makes, and a tester (a model) then wrote the lease. There a backup that had worked failed after the setup.

| option | verdict |
|---|---|
| Refuse the setup there | It breaks no backup, but such default privileges are everyday. |
| Grant to each other role | It fails their `DROP ROLE`, and misses later roles. And the role that dumps is often the holder of those privileges. |
| Row security on the control table | `pg_dump` refuses such a table. |
| Always open the schema, and make that harmless | Chosen. |

**Fix.** A trigger refuses writes to the control row, except from the table's owner, a role with `REPLICATION`, and roles that may use every schema anyway. A restore makes it before it opens the schema.
For a role named `fanlight`, the setup takes `"$user"` out of the database's path, as it did already where that role is the owner. If that role has sessions open, which would keep the old path, the setup stops and says what to do.

**What the test found.** Four of the schema's views were updatable, so a holder could have written to PostgreSQL's catalogs as the setup's login. That was so before too, with default privileges newer than the setup.
Each updatable view now has `security_invoker`.

**Cost.** A heartbeat tests one membership more, which was not timed. Between a restore and the moment when nodes take the privileges back, a holder can still set the lease's sequence, lock the table or put a trigger on it.
It can do all that to the application's tables too, also while the restore fills them. After a restore into another database, a role named `fanlight` needs the setup to run there.

**Tests.** `TestABackupRoleCanDumpBesideARoleNamedFanlight`, `TestARestoreUnderDefaultPrivilegesOpensNothing`, `TestNodesTakeBackDefaultPrivileges`.

## The lease's term

A reader of this file listed that cost as a bug. A holder could set the sequence to its maximum, and the control row, which a restore leaves empty, was made from it.

**Fix.** While any other role may write the sequence, the row starts at term 0, as after the restore of a first dump. When the privileges are taken back, the sequence gets the row's term. `TestATermThatAnotherRoleHasSetDoesNotCount` shows both.

**What remains.** A holder can lock the table in that moment, which makes results stale until it lets go. PostgreSQL applies default privileges to all that a restore makes, so no dump can prevent that.
It is listed with [known-25](known-25.md).
