# A store that threw at once ended a Node.js process

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](clients-reload-loses-large-save.md), whose file tells how.

**Fix.** Every write is made in an async function.

**Test.** "a store that throws at once…" in `clients/js/test/offline-store.test.ts`.
