# A hot row marked idle users' results stale

**Found by** a tester of the system's limits (a model).

**How it showed.** 2,000 commits went to a row that 6,000 users watch, on two cores. All 500 idle users who did not watch it were stale for 4 s.

**Cause.** Progress marks waited in the pool's queue for wide commits, behind each watcher's visit of a millisecond.

**Fix.** Marks and timers have a rank of their own, after wide commits, which gets its share of the pool once it has waited 0.25 s. A user who is already owed a visit stays out of it, or the watchers would fill that queue too. The tester's script now has no stale mark.

**Weighed.** Promoting overdue marks needs a search of the queue, and puts thousands of them ahead of a wide commit's users.

**Our first fix had a bug,** which a tester (a model) found by reading. It also kept out a user who had come due amid a visit and was being queued at its end. That user then got no progress until a commit reached it.

**Cost.** A wide commit that takes over 0.25 s gives up to a fifth of the pool's time to marks.

**Tests.** `TestAnIdleUsersProgressDoesNotWaitForAHotRowsWatchers` and `TestAUserWhoComesDueAmidAVisitGoesOnGettingProgress`.
