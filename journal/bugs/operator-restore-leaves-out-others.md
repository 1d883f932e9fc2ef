# A restore leaves out tables that no pattern matched

**Found by** a tester of the operator's tools, with `pg_restore --clean` under `--leave-out 'public.audit_*'`.

**Cause.** The restore made known tables look unseen, and [those are judged by their traces](known-7.md). A dump without Fanlight's schema gave a left-out parent a new OID,
so it counted as dropped. A whole dump brought back a census from before a table was made and renamed.

**Fix.** A parent whose name is still there is not gone. A table that is older than the restore counts as seen if the slot has passed its birth, or if the reader has looked since.
Trusting every older table would publish one that lost a left-out name while the nodes were down.

**Cost.** A table that was renamed within about half a minute before the nodes were stopped for the restore still stays out.

**Test.** `TestARestoreLeavesOutNoOtherTables`.
