# A cursor was signed for a later token than its rows

**How it showed.** A subscribe, a refresh and a resume in quick succession gave the reset `mismatch` in place of `claims`, in 7 of 60 tries.

**Cause.** The gateway signed an `initial` or `claims` reset for its latest token, though the engine had computed it for the one before.

**Fix.** The bearer changes only with the step that says that the engine has taken up a refresh. After it, 0 of 60.

**Cost.** None.

**Test.** `gateway`'s `TestNewClaimsEarnNoCursorFromAReplay`.
