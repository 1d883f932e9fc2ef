# A slow client got a result after its token had expired

**How it showed.** A tester (a model) of the clients read a first result of 13 MB at 1 MB/s, with a token that had 3 s left. All of it came, 11 to 12 s after the expiry, and then `28000`.

**Cause.** A node checked the token only when it queued a step, and a close went behind what was queued.

**Fix.** At the expiry, a node resets a socket that has more than 256 KiB of output left, its kernel's included. A close record cannot take the place of that: a batch has no way to be called off, and TLS none to skip bytes.
Below that size the client gets its close with the reason, and those bytes are no more than the network may hold anyway.

A refresh for the same user moves the moment, so a link that needs longer for a result than a token lasts still gets it. That holds after a close for another cause too, of which the client knows nothing yet. Another user's token moves nothing.
A stream of server-sent events is cut in the same way, and shows none of the steps that its own client still holds.

**Cost.** A slow client that does not refresh in time loses the batch that was arriving, and learns of `28000` at its next hello. With a fixed token, or at `/live`, a result must arrive within the token's life. So must one whose tokens have no `sub` and change another claim at each refresh: nothing shows that they are one user's, and each such refresh resets every result anyway.

**Test.** `gateway`'s `TestLateOutputLeavesOnlyWhileItsUserHasAToken`, `node`'s `TestAStreamShowsNoStepAfterItsTokenHasExpired` and `e2e`'s `TestAStreamStopsAmidAnEventWhenItsTokenExpires`.
