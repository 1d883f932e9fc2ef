# A new empty partition resets its parent's readers if it is locked (open)

**Found** by a tester of the core. The next migration held its lock for a second, and the parent's readers got the reset `copy`.

**Cause.** Only the size of its file shows that a partition was never written, and PostgreSQL locks the table to tell that.

**Why it is open.** No fix was built. The partition may have been written just before the lock, so taking it for empty could hide rows. Waiting for the lock would hold up everyone's commits.

**Test.** `TestAnEmptyPartitionThatIsLockedNeedsNoCopy` is expected to fail.
