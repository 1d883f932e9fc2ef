# edge-10: both clients gave up while they held a good token

**How it showed.** A client sent its hello with an expired token, and was given a fresh one before the refusal came. Every result got 28000 for good. A client also gave up on three tokens that had expired while it waited for a busy node.

**Cause.** Neither asked which token was refused, nor how old it was.

**Fix.** Each remembers the last token that was accepted or in the hello. If the present one differs from that, or from any that was sent since, it is tried and nothing is counted. Only refusals of tokens that are under 2 s old count towards giving up.

**Cost.** A bad token in a refresh costs one more connection before the client gives up.

**Test.** `client`'s `TestATokenThatIsSetWhileTheOldOneIsRefusedIsUsed` and `TestABadTokenThatIsTakenBackBeforeItsRefusalDoesNotEndTheClient`, `clients/js/test/token.test.ts`, and `conformance`'s `TestTokensThatWaitedForABusyNodeDoNotEndTheClient`.
