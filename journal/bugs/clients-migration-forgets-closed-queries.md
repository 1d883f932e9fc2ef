# A migration took closed queries out of the store for good

**How it showed.** After a table's rewrite, a screen no longer opened offline. Found by a tester of the clients (a model).

**Cause.** A kept query unsubscribed at any stale item or refusal.

**Fix.** It stays subscribed unless the node is full. It is saved and handed over only while it is current.

**Cost.** None.

**Test.** "a closed query that a migration held up…" in `clients/js/test/offline-kept.test.ts`.
