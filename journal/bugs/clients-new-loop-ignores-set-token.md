# A worker's new loop ignored the token that was set

**Found by** a tester of the clients (a model).

**How it showed.** After `setToken` for another tenant, a new loop of `changes` had the former tenant's rows, since the token function still gave that token.

**Cause.** The token was kept for later loops only if the option was a string.

**Fix.** After a `setToken`, each new loop begins with the client's current token, as in Go.

**Cost.** None.

**Test.** "a new loop begins with the token that was set" in `clients/js/test/worker.test.ts`.
