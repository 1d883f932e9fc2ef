# Second dials took all open files in a storm

**Found by** a tester of the system's limits (a model).

**How it showed.** A third of the nodes were lost, and the rest needed 94% of their files. They closed 466 and 597 connections as full.

**Cause.** The gate held sockets while each waiting client dialled again, and a full node closed the newest.

**Fix.** [A waiting dial has its file only on loan](../files-in-a-storm.md). The tester's script, on three nodes in place of six, closed nobody as full in two runs. With uneven nodes it closed one, at a node whose files were all taken by users.

**What is left.** Two of about 37 health checks on the clients' port timed out in the gate. A node whose users need all its files still shuts newcomers out: see [known-57](known-57.md).

**Test.** `TestDialsThatNeverSignInKeepNobodyOut`.
