# With several hosts, the setup changes a former primary and reports success

**Found by** a tester of the operator's tools. After a failover the old primary came back, and `setup --leave-out` changed that one. Nodes were live on its successor, and went on serving the table.

**Cause.** A command took the first listed host that took writes, and asked no other.

**Fix.** The one function through which `setup`, `--undo`, `check`, `explain` and `types` log in first asks all listed hosts at once, and fails if two servers take writes. It names them.
It does not pick the later timeline, since a drill has that too. Two names of one server count once.

**Cost.** One more login at each listed host, and 5 s beside one that is silent. While two take writes, a command needs a URL with only the primary.

**What remains.** If the successor is down or refuses the login while the former primary is up, a command cannot know. Refusing then would stop every command while a standby is down.

**Test.** `TestTheToolsRefuseTwoPrimaries`.
