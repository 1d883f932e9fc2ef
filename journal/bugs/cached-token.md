# A client gave up when its application's cache outlived a token

**How it showed.** A token function cached each token for its `expires_in`, which ends up to a second after `exp`. At the first expiry, 14 of 20 clients ended for good with 28000. Found by a tester (a model) of the clients.

**Cause.** The client asked three times within 350 ms, and counted the same text as three new tokens.

**Fix.** In both clients, the token that was last refused does not count again for 3 seconds, or for a minute if a node had accepted it.

**Cost.** A function that never gives another token gets its error that much later.

**Test.** `client`'s `TestATokenThatACacheGivesAgainEndsTheClientOnlyAfterAWhile`, and `clients/js/test/token.test.ts`. `TestThreeBadTokensEndTheClient` gave one token three times, and now gives three.
