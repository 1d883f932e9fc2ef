# In Kotlin, a named client's sign-out erased an unnamed one's writes

**Found by** a tester of the fixes (a model).

**Cause.** [The first fix](native-discard-erases-other-databases-writes.md) took a write with no name for anyone's.

**Fix.** A named client's sign-out leaves such a write, unless it is the client's own. It still counts as `held` there, so that `adopt()` can take it when a client is given a name.

**Test.** `TestASignOutLeavesAnotherDatabasesWrites`.
