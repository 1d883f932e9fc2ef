# A dump with grants fails on a server without the nodes' role

**Open. Found by** a tester of the operator's tools. [The first entry](bug-restore-without-engine-role.md) has the cause, the attempt that was taken back, and the tests.

Granting nothing by name, with definer's functions that check their caller, was designed and not built:

- Nodes of 0.2.0 and b3c56ee2 update the control row themselves, and run beside the new setup during an upgrade. So an upgraded database needs the grant by name, until a release that those nodes need not outlast.
- The setup and the undo tell a copy's role from the original's by its grants in other databases. Without any, an undo in a copy would drop the role under the original's nodes.
- Every login with `pg_read_all_data` could call each function that runs as the setup's login, behind one check.

A dump leaves out the grants that `pg_init_privs` lists. But writing there takes a superuser, and a restore with `--clean` would then shut the nodes out of the very function that gives their privileges back.

The order for a later release: nodes write through a function first, the role's comment names its database, and the release after that revokes the grants.
