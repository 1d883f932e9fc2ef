# A token whose `iat` was far ahead outlived its revocation

**How it showed.** A tester (a model) who tried to break the fixes found it. With `iat` 40 s ahead, a token was refused after `revoke`, and got rows again 13 s later.

**Cause.** An `iat` over 30 s ahead counts as none, so nodes did not remember such a token. As the clock drew near, it became newer than the entry.

**Fix.** Nodes remember a token that is up to a day ahead until its time has come, within 8 MiB.

**Weighed.** Refusing such tokens at sign-in, which would lock out all users of an issuer that writes local time.

**Cost.** That user's tokens from a right clock are refused up to that `iat` too.

**Test.** `TestATokenFromAClockThatIsAheadCannotSignInAgain`.
