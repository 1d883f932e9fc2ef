# Rows went out after a revocation, and an early token signed in again

**How it showed.** The manual admitted the first, and the journal the second. A node that was paused or cut off delivered the log that it had missed before it fetched the list. A token whose `iat` was ahead was closed, and could sign in again.

**Cause.** Only readiness waited for the list, and open connections did not. Nothing in such a token says that it is older.

**Fix.** A node whose list is over 2 s old applies no commit past the position at which a peer had the lease's list, and the command waits that long for a node that has just fallen silent. See [the design](../revocations-in-the-lease.md). A node also remembers the tokens that it was shown before their `iat`, and raises the entry's `issued_by` to cover them.

**Weighed.** Refusing every `iat` up to 30 s ahead. That refuses the user who signs in again at once, which is the usual thing after a theft.

**Cost.** If heartbeats fail for 2 s while the log still arrives, steps wait for the next one. A token from a clock that is ahead, which no node was shown before the revocation, [can still count as newer](early-token-never-shown.md).

**Test.** `TestANodeThatMissedARevocationDeliversNothingUntilItHasIt` and `TestATokenFromAClockThatIsAheadCannotSignInAgain`.
