# A dump with grants fails on a server without the nodes' role

**Fixed for a database that this release prepares. Found by** a tester of the operator's tools. [The first entry](restore-without-engine-role.md) has the cause, and an attempt that was taken back.

**Fix.** The setup grants that role nothing by name. The functions go to `pg_read_all_data`, which every server has, and nobody gets a right to write or lock the control table.

| What the grants did | Now |
|---|---|
| let nodes write the control row | `write_control` does, as the setup's login. Its check of the caller and of triggers is made when it is planned, so a heartbeat still reads no catalog. |
| kept analysts and other databases' nodes from the definer's functions | Each starts with `check_caller`. That took any role with `REPLICATION`, and now takes only those that a setup of this database, or of its original, has admitted. |
| told a renamed original's role from a copy's | A setting of the role's for `template0` has its database's OID. No dump has it. An undo also spares a role with a session elsewhere. |
| made nodes notice a restore with `--no-acl`, by being denied | The reader sees that everyone may call the functions. Results come back about 2 s sooner, while those still refuse their callers. |

**What was weighed.** A grant of columns gives no `LOCK TABLE`, but does give `FOR UPDATE`. A view would take triggers of its own. `pg_init_privs` would hide the grants from dumps, but takes a superuser who writes a catalog.

**Cost.** Any member of `pg_read_all_data` can call the functions that describe the catalogs, with its own rights. A role that is renamed by hand is no longer admitted. The checks' time was not measured.

**What remains.** Nodes of 0.2.0 and b3c56ee2 update the row themselves, and no setup can know that the last has gone, since most do not connect. So an upgraded database keeps its grants until the operator revokes them.
A database that keeps `CONNECT` or built-in functions from `PUBLIC` still grants those by name, since giving them to `pg_read_all_data` would undo the operator's choice for its other members.

**Tests.** `TestADumpWithGrantsRestoresWhereTheEnginesRoleIsNot`, and `TestALoginThatMayOnlyReadCanDoNothingAsTheSetupsLogin`, which calls every definer's function. `TestADumpOfAHardenedDatabaseNeedsNoRoleOfFanlights` is expected to fail.
Two tests changed. One needed a restore that misses the role, and now uses `--no-acl`. The other now waits for the reader to close the functions.
