# A recursion that went too deep erased all closed queries

**Found by** a tester (a model) of the clients. It is in no release.

**How it showed.** After it, none of five closed screens opened offline.

**Cause.** [The fix before](refix-large-result-erases-offline-screens.md) listed the limits that a query passes by itself, and missed about 25.

**Fix.** The client makes room only for the few limits of a connection, a user or a node.

**Cost.** None.

**Test.** "a query that is too large by itself…" in `clients/js/test/offline-kept.test.ts`.
