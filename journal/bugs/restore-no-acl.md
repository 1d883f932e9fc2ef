# A restore without privileges stopped the cluster

**How it showed.** A tester (a model) of the operator's tools found it. After `pg_restore --clean --no-acl` over the live database there was no reader until someone ran the setup, and the slot kept log.

**Cause.** The engine's role had lost `UPDATE` on `fanlight.control`.

**Fix.** The setup's grants are the function `fanlight.grant_access`. A node that is denied the row calls it once no restore is under way and [its grants have settled](restore-grant-race.md). That also takes Fanlight's functions from `PUBLIC` again.

**Cost.** None. Another database's dump knows nothing of this one's role, so the setup must follow that, as it must in any copy.

**Test.** `TestARestoreWithoutPrivilegesIsFollowed`.
