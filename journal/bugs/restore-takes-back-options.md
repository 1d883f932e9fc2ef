# A restore takes back a newer `--leave-out` or `--setting`

**Fixed.** A tester (a model) of the operator's tools found it.

**How it showed.** A table was left out after a dump had been taken. `pg_restore --clean` of that dump over the live database published it again, and users with a grant on it were served.

**Cause.** The lists were in Fanlight's schema, so a restore put back the dump's, as it does the grants and policies.

**What failed.** A list has to be where a restore does not reach, and an owner who is no superuser can write. `ALTER DATABASE … SET` and `ALTER ROLE … SET` of a custom setting gave such an owner `42501` on versions 15 and 18, and a comment on its own role did on 18. The database's comment is the application's. A copy on the nodes' disks was not tried: nodes would have to tell a restore from a setup that shortens the list, and a new node would have none. The wrong guess was that the place must be outside the dump. It is enough to be outside *older* dumps.

**Fix.** Each change of options makes an empty publication `fanlight_options_N`, with all lists as its comment, and the highest number wins. `--clean` drops only what its dump has. Old ones stay until `--undo`, because a restore without `--if-exists` fails on a missing one. These points came from reasoning about that plan, not from failures:

- A counter starts again after `--undo`, so an older dump would outrank the new setup. The number is the time, and at least one more than the last.
- Any role with `CREATE` on the database may make a publication, and could have mapped the tenant to a claim that it controls. Only those of the setup's login, the database's owner or a superuser count.
- `--no-comments` restores the publication bare, and `--no-publications` into a new database leaves it out. So the schema keeps a copy with its number. The copy also covers the middle of a restore, when the publications are dropped one by one. The reader renews whichever is behind, under a lock, or it could store old lists over a setup's with a higher number.
- If only the name is left, as without both the schema and comments, every table counts as left out, and the setup asks for the lists.

**The comment on the schema no longer maps settings.** Release 0.2.0 let a migration write it. A restored comment cannot be told from a new one, so keeping that would keep the bug. Remembering the overwritten comments was considered, and misses any that is older than the upgrade. The setup takes the comment over once. A later one that contradicts a mapping suspends that mapping, since ignoring it would serve by a claim that the operator believes replaced.

**A dump of 0.2.0 still took them back,** as a tester (a model) found by restoring the last dump from before the upgrade without [the documented steps](restore-across-releases.md). The restore reports errors and goes on, and puts back functions that read the old lists. A live subscriber then got another tenant's rows. Nodes now call `fanlight.check_release`, which no older dump replaces, before they describe or publish. They stay stale until the setup has run. The setup also dropped a pattern that the setup of 0.2.0 had added after a rollback, and published its table. It now asks for `--leave-out`, since it cannot tell that pattern from a restored one.

**Cost.** One empty publication for each change of options, and none for a setup without any. Across databases the later setup wins, so production's dump can replace staging's options.

**Tests.** `TestARestoreKeepsNewerOptions` and its neighbours, `TestADumpOfTheLastReleaseTakesBackNoOption`, and `TestOptionsOutlastAnUpgradeRenamesAndARestore`, which starts from the binary of 0.2.0.
