# A `keep` that was called offline was forgotten at a restart

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** After a restart it was an ordinary closed query, and other screens pushed it out.

**Cause.** Pins were saved only with rows, and those only once a node had been heard.

**Fix.** Each pin has an entry of its own, which is saved before `keep` resolves.

**Cost.** One small write for each call.

**Test.** "a query that is kept offline…" in `clients/js/test/offline-kept.test.ts`.
