# An expired token erased the saved rows, and a hanging request hid them

**Found by** a model that tried 0.3.0 as an adopter would.

**How it showed.** The manual's token function fell back on the last token. With a node in reach and the token server not, the client gave up within 6 s, erased the saved rows and stayed dead. While the request hung, no rows showed at all.

**Cause.** Three refusals counted as a revocation, whatever their reason. And the client learned whose rows to show only from the function's answer.

**Fix.** In both clients, a refusal for expiry never counts against a token function. The node's message decides, because a phone's clock may be hours off, and nodes of every release word it alike. The option `lastToken` [names the user](last-token-signs-in.md) until the function answers.

**Options that lost.** The store could remember the last user, which needs no option. But the next person at that browser would see those rows until their own token came. A client with a fixed token could keep its rows too, but it can never renew, so its expiry is the end of the session and the rows go.

**Cost.** A function that only ever gives expired tokens no longer ends the client. Results stay stale, or loading with the cause, and it asks about every 2 s.

**Test.** `clients/js/test/device.test.ts`, and `TestExpiredTokensDoNotEndAClientThatCanAskForOthers` for both clients.
