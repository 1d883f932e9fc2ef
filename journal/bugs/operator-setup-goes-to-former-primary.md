# With several hosts, the setup changes a former primary and reports success

**Found by** a tester of the operator's tools. After a failover the old primary came back, and `setup --leave-out` changed that one. Nodes were live on its successor, and went on serving the table.

**Cause.** A command took the first listed host that took writes, and asked no other.

**Fix.** The one function through which `setup`, `--undo`, `check`, `explain` and `types` log in first asks all listed hosts at once, and fails if two servers take writes. It names them.
It does not pick the later timeline, since a drill has that too. Two names of one server count once.

**Cost.** One more login at each listed host, and 5 s beside one that is silent. While two take writes, a command needs a URL with only the primary.

**While the successor is down,** the setup still changed the former primary. We had held that a command cannot know, and that to refuse would stop it whenever a standby is down. But the slot tells whether nodes read this server.
So the setup now refuses if a listed host does not answer, the database is prepared, and no node reads it. If nodes do read a former primary, they remember the options and take them along.
That costs a URL with only the primary, while a standby and all nodes are down.

**Tests.** `TestTheToolsRefuseTwoPrimaries` and `TestTheSetupChangesNoServerThatASilentHostMayHaveReplaced`.
