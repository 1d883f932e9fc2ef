# `setup` and `check` pass, and nodes refuse every query

**Found by** a tester of applications, whose owner had a search path of its own.

**Cause.** That hides the server's value from nodes that use the login. Both commands assumed the default, which is meant for other logins.

**Fix.** They assume nothing for the nodes' own login, and the setup names each hidden setting with its `ALTER DATABASE`. Nodes cannot assume the default, since the server's file may differ. It costs nothing.

**Test.** `TestNoDefaultIsAssumedForASettingThatTheNodesLoginHides`.
