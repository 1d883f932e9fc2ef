# A restore publishes tables that were left out

**Found by** a tester who tried what [two](renamed-left-out.md) [entries](restore-takes-back-options.md) had listed as remaining.

| Case | Cause | Fix |
|---|---|---|
| an older dump, after a partition was detached | Only a rename made a lasting record. | Any left-out table that neither a pattern nor a parent explains makes one. |
| another database's dump | The highest number won. | A record names its database. That one's own holds, and the other only adds to what is left out. |
| `--clean --create` | Nothing in the database outlasts it. | Nodes keep the record in a file, and tell it to each other. The reader puts it back before it publishes or copies. |
| the same, and all nodes lose their disks | Nobody had the record. | The comment on the nodes' role has it too. The reader and the setup take the later of the two. |
| the same, and nodes have no role | Nothing had the comment. | The record is the login's own `search_path` for `template0`, where nobody can log in. |

**An option that was dropped.** Publishing nothing until a setup has run would fail to the plain setup that the guide advises after a restore.
So each list notes when a setup last changed it, and only a change in the restored database, or a setup from nothing, overrules the nodes.

**Cost.** One empty publication for each detach that the reader sees, and its name stays left out. A node's directory that is used for another, restored database brings its patterns along.

**Wrong guess.** I first held the last case to be impossible, since a comment on oneself takes the admin option, and a custom setting a superuser. But any role may give itself a built-in setting, for any database.

**What remains.** On another server, with empty nodes, no fix is possible. Take two histories that share the dump, and differ only in whether a later setup left out a table. The new server and the nodes get the same bytes in both, so they do the same.
To publish nothing until a setup has run there would not help: the guide's plain setup would follow, and it knows no more.
A tester of this fix found two gaps. A login that had replaced the setup's never got a copy, and the reader now writes one. After `--no-owner` by another login, the copy was still there and was not read.
Any role may write its own setting, so reading all would let it choose which claims the policies see. Now the latest counts among the roles that could have run the setup, by the rule that a node has for the schema's owner,
and another login's only until the restored database has a record of its own. A former login that replicates by a managed service's role, and has neither owner's rights, is still not believed.
One login's databases share the setting, which [was a bug of its own](refix-simultaneous-undo-fails.md).

A table that is renamed while no node runs, and is then restored, is also published unless [its key bears its name](keeper-left-out-returns.md). The dump is the same as if it had been dropped and another made.

**Tests.** `TestARestoreForgetsNoTableThatIsLeftOut`, `TestOptionsComeBackFromANodeUnlessASetupHasChangedThem`, `TestAnyNodeBringsBackTheOptionsOfADatabaseThatIsMadeAnew`, `TestOptionsComeBackFromTheServerIfNoNodeRemembersThem`, whose case without the comment needs the options again, `TestOptionsComeBackFromTheServerIfNodesHaveNoRole` and `TestOptionsComeBackFromTheLoginThatARestoreHasReplaced`.

**Why no fix is possible.** A new server and empty nodes get the same bytes whether or not a later setup left a table out, so any reader treats both alike. Grants apply, and the restore takes those back too.
Only refusing every plain setup after a move would end it, and that is how most copies for staging are made. To refuse only where the dump has a list would still miss the first `--leave-out`.

**Listed again.** A sentence in the limits is no fix, so this is a known issue with its expected failure, `TestOptionsComeBackFromTheServerIfNoNodeRemembersThem`.
