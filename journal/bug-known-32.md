# A restore publishes tables that were left out

**Found by** a tester who tried what [two](bug-renamed-left-out.md) [entries](bug-restore-takes-back-options.md) had listed as remaining.

| Case | Cause | Fix |
|---|---|---|
| an older dump, after a partition was detached | Only a rename made a lasting record. | Any left-out table that neither a pattern nor a parent explains makes one. |
| another database's dump | The highest number won. | A record names its database. That one's own holds, and the other only adds to what is left out. |
| `--clean --create` | Nothing in the database outlasts it. | Nodes keep the record in a file, and tell it to each other. The reader puts it back before it publishes or copies. |

**Options that were dropped.** A comment on the nodes' role outlasts the database, but an owner's login has no such role. Publishing nothing until a setup has run would fail to the plain setup that the guide advises after a restore.
So each list notes when a setup last changed it, and only a change in the restored database, or a setup from nothing, overrules the nodes.

**Cost.** One empty publication for each detach that the reader sees, and its name stays left out. A node's directory that is used for another, restored database brings its patterns along.

**What remains.** If the database is made anew and all nodes lose their disks, nobody knows the later options.

**Tests.** `TestARestoreForgetsNoTableThatIsLeftOut`, `TestOptionsComeBackFromANodeUnlessASetupHasChangedThem`, `TestAnyNodeBringsBackTheOptionsOfADatabaseThatIsMadeAnew`.
