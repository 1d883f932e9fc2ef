# An idle frozen tab hung the other tabs' writes

**Found by** a tester (a model) of the TypeScript client, in Chromium.

**How it showed.** The first write of the tab in use was never sent, and later ones were never saved.

**Cause.** A frozen tab still gets notices. It took the outbox's Web Lock, and then waited for IndexedDB.

**Fix.** Changes take no lock between tabs. For that, a write's body is written once, and what becomes of it is a small mark beside it, under the number of its retries. So a slow tab can neither bring a write back nor undo a retry. A retry's key follows from the last, so two tabs agree on it.

**Wrong turn.** With the lock gone, writes still took 60 s. The frozen tab's reading held up IndexedDB for all, until Chromium aborted it. So no transaction starts between `freeze` and `resume`.

**Cost.** New writes have format 2, which an earlier release counts as held. A tab that is frozen amid a transaction can still hold others for that minute.

**Test.** The end of `TestEachOfflineWriteCommitsOnceInOrderAsItsOwnUser`, and `outbox-random.test.ts`. `outbox-store.test.ts` opens what d8a877a4 stored.
