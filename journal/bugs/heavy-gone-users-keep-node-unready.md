# A node computed results for users who had gone

**Found by** a tester (a model), on real nodes.

**How it showed.** 8,000 users were owed a commit of 40,000 rows, and all disconnected. The node computed their results for over 30 s, and failed `/readyz` meanwhile.

**Cause.** Closing a session is a command, and commands wait until their scope has reached the log's head. A commit's work could not be abandoned.

**Fix.** A session notes at once that its client has gone. A scope that has only such sessions closes them before it catches up, and gives up the commit that it is amid.

**Test.** `TestNothingIsComputedForClientsThatHaveGone`.
