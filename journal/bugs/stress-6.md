# A node was ready while all of its users were a minute late

**How it showed.** 100 users each cost a few milliseconds a commit. All were stale, and got their steps in bursts, while `/readyz` gave 200.

**Cause.** The node's lag was its shards' alone, and these users were all with runners. A runner flushed only between runs of up to 512 commits.

**Fix.** The lag is also that which a quarter of the users have, and at least eight different ones, while their runners work through the log. Resumes are left out, as they are late by design.
A runner flushes every 40 ms within a run.

**Cost.** Runners are listed under a lock, which the node reads twenty times a second.

**Tests.** `TestANodeIsLateOnceManyUsersAreOnTheirRunners`, `TestALateUsersStepsLeaveAmidARunOfCommits`.
