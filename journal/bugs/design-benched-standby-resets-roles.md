# A standby that had not watched took over

**Found by** a review of d8a877a4's design. On PostgreSQL 15, `TestATakeoverResetsNobodyThoughRolesHaveNoVersions` had the reset `roles` in 7 of 193 runs.

**Cause.** The standby was unsound for a moment after the first copy, and so was benched for 5 s. It was named again, as the only candidate. Once the third node served, the bench unseated it, though it was sound and watching.
The new one had no lookout yet when the reader was killed.

**Fix.** The bench spares the present standby. Any other change of a sound standby now goes through an understudy: see [zone-restarted-standby-resets-roles](zone-restarted-standby-resets-roles.md), which has the tests.

**Runs.** That test then passed 200 times of 200 on PostgreSQL 15, on five saturated cores.
