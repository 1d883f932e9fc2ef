# A setup during a restore through psql fails that restore

**Found by** a tester of [the fix that lets a setup complete the schema](refix-interrupted-restore-fails-setup.md), which caused it.

**Cause.** That fix took a `psql` for a restore only while it had a snapshot, which a distant one mostly lacks. Before it, the setup had failed by accident. It could always get ahead of the restore with the guard.

**Fix.** While the control table's key or guard is missing, the setup refuses beside `pg_restore`, and beside a session with its rights that has been at work within 30 s as `psql`, in a `COPY`, or on a statement of a dump's form.

**Cost.** After mending an interrupted restore by hand, close `psql` or wait 30 s before the setup.

**Later.** A setup between a restore's guard and its publications still made those first, and the restore then failed. A missing publication now counts as a missing guard does, at the same cost.

**Tests.** `TestASetupCompletesWhatARestoreHasLeftUnfinished` and `TestASetupLeavesThePublicationsToARestoreThatHasYetToMakeThem`.
