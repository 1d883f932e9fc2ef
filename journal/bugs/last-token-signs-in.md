# The last run's token signed in before the function had answered

**Found by** a tester (a model) of `lastToken`, before its release.

**How it showed.** With a token function that took 300 ms or more, and a `lastToken` that had not expired:

- If it was another user's, as after a session that ran out with no sign-out, that user's rows went live.
- If the user had since got a higher role, a query that needed it ended with `42501`, for good.
- If the function failed once, it was not called again in 20 s, and rows of the old claims stayed live.

With an expired one, the function was called twice at once, which a provider that rotates refresh tokens may take for theft.

**Cause.** `lastToken` was the client's token until the function gave one, and that first call ran beside the connection with nobody waiting for it.

**Fix.** It only names the claims whose saved rows to show. A connection waits for the function as it does without the option, so that special call is gone.

**The option that lost.** The client could wait 2 s for the function and then sign in with `lastToken`. A slow link would still meet all three, and a session that the server has ended would go live.

**Cost.** Results stay stale while the token server is away, though the last token is good. A function that wants otherwise can give that token itself.

**Test.** "the last token signs nobody in" in `clients/js/test/offline-owners.test.ts`.
