# A token from a clock that is ahead can outlast a revocation

**How it showed.** It is what was left of [known-revocation-late](known-revocation-late.md). The issuer's clock is some seconds ahead, and a token is issued within those seconds before `revoke`. If no node had been shown it by then, it counted as newer.

**Cause.** Nothing in it tells it from a token that a right clock issued just after the command.

**Fixed** wherever other tokens show the lead. A node takes the least lead that three users have shown it in about the last minute, up to 30 s, and raises the entry's `issued_by` by that.

We had first rejected this, since one token with a wrong `iat` would lock every revoked user out for 30 s. It takes three users now. And we had missed that a lead which is real locks nobody out: the next token's `iat` is as far ahead.

The first fix pooled all issuers for `--issuer any`, so one's lead locked out another's user, as a tester showed. An entry has one time, so one that means several issuers now gets no lead.

**Cost.** If only some of a provider's servers are ahead, a revoked user who signs in within that lead can be refused once more.

**What remains.** No node has lately seen three early tokens, as in a quiet application. There no fix is possible, since nodes get the same bytes from a right clock. `--newer-too` refuses both.

**Tests.** `TestOtherUsersTokensShowThatAnUnseenOneIsOlder`. `TestAnEarlyTokenThatNoNodeWasShownIsRefused` is expected to fail.
