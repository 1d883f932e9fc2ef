# One long migration ends all subscriptions of its table

**Found by** a tester of [the fix for copies that never end](known-49.md). A new column type, 14 quick statements, a lock of 2 minutes and three more statements gave `55000`, seconds before the copy would have been whole.

**Cause.** The two minutes ran from the first lost copy to the last, so the wait behind the lock counted. The fix's test had set that limit to zero.

**Fix.** Only the time that the lost copies had run is added up. A cap on each gap was considered, but a migration of ten long steps would still have ended queries.

**Cost.** A table that is locked nearly all the time stays stale for longer before its queries fail. `status` still names it after three lost copies.

**Test.** `TestTheTimeBehindALongLockEndsNoQuery`.
