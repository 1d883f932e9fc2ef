# A token from a clock that is ahead can outlast a revocation

**How it showed.** It is what is left of [known-revocation-late](known-revocation-late.md). The issuer's clock is some seconds ahead, and a token is issued within those seconds before `revoke`. If no node has been shown it by then, it counts as newer.

**Cause.** Nothing tells it from a token that a right clock issued just after the command.

**Fix.** None is possible without refusing those. `--newer-too` refuses both.

**Weighed.** Learning the issuer's lead from other users' tokens. One token with a wrong `iat` would then lock every revoked user out for up to 30 s.

**Test.** `TestAnEarlyTokenThatNoNodeWasShownIsRefused` is expected to fail.
