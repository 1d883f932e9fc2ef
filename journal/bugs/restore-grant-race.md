# Nodes made a plain restore fail among its grants

**Found by** a tester (a model) of the operator's tools.

**How it showed.** With three nodes on a role of their own, `psql -v ON_ERROR_STOP=1` of a `pg_dump --clean` failed with `tuple concurrently updated` in 5 runs of 25, on PostgreSQL 15 and on 18. It stopped before the application's own grants, so users lost access to every table.

**Cause.** A node that was denied the control row called `fanlight.grant_access` at once, unless it saw a restore. It cannot see what another role's `psql` does, and then went by the missing publications. A dump makes those before its grants, so the node's `REVOKE` and `GRANT` met the dump's.

**Fix.** The node also waits until the number of published tables, and the grants on tables and functions, have stood still for 2 s. Meanwhile the denial is no refusal, so it does not stop a node at its first start. The same restores then failed in 0 of 25 on each version.

The reader had the same race where it takes back what default privileges have given on Fanlight's schema, in 5 restores of 40. It now waits in the same way.

**Cost.** After a restore with `--no-acl`, the cluster has a reader at least 2 s later. Rights that default privileges gave on Fanlight's schema last that much longer. A restore that stalls for 2 s among its last steps, and goes on during the node's own grants, can still meet them.

**Tests.** `TestANodeThatIsDeniedLetsARestoreGiveItsPrivileges`, `TestThePublisherLetsARestoreGiveItsPrivileges`, `TestARestoreWithoutPrivilegesIsFollowed`.
