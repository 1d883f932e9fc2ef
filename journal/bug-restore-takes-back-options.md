# A restore takes back a newer `--leave-out` or `--setting`

**Open.** A tester (a model) of the operator's tools found it.

**How it showed.** A table was left out after a dump had been taken. `pg_restore --clean` of that dump over the live database published it again, and users with a grant on it were served.

**Cause.** The lists are in Fanlight's schema, so a restore puts back the dump's, as it does the grants and policies.

**What was tried.** A list would have to be where a restore does not reach, and an owner who is no superuser can write. `ALTER DATABASE … SET` and `ALTER ROLE … SET` of a custom setting gave such an owner `42501` on versions 15 and 18, and a comment on its own role did on 18. The database's comment is the application's. A copy on the nodes' disks was not tried: nodes would have to tell a restore from a setup that shortens the list, and a new node would have none.

**Test.** `TestARestoreKeepsANewerLeaveOutList` is expected to fail, and then takes the guide's step.
