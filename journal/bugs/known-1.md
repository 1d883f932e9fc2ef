# Updates fail after a key is dropped, and an index build then costs a copy of all tables

**Open. Found by** a tester of PostgreSQL's rules. [The first entry](postgres-10.md) says why the failures stay. This one is about the copy. Nothing below was built or run.

**Cause.** The index build keeps the table from leaving its publication, so the reader drops the publication, and every membership is new.

| Way | Why not |
|---|---|
| Drop the publication, make it again and add the other tables, all in one transaction, and keep their versions | It can lose rows. The sender keeps publications by OID, and reads a table's memberships under each transaction's own snapshot. A writer that was open across the change would have the old OID compared with the new. |
| A third, spare publication | Before version 18 the sender fails on log from before a publication that it is asked for, so an upgrade would start a new history. An old node would not ask for it, and miss rows. |
| Carry the tables in `fanlight_by_index` meanwhile | It looks sound, if the drop waits for the writers that were open. But updates fail during that wait, and a membership's version would have to outlast two moves and still show each edit by another. A mistake there is a wrong answer, where the bug is a reset. |

**Test.** `TestAnUpdateRightAfterItsKeyIsDropped` is expected to fail.
