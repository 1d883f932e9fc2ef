# An upgrade of the client forgot its kept queries

**Found by** a tester (a model) of upgrades. It is in no release.

**How it showed.** Of 30 queries that d8a877a4's client kept, 15 opened offline after the new client had run.

**Cause.** Pins had moved to entries of their own, and nothing read `keptUntil` in a snapshot any more.

**Fix.** Such a pin gets its entry when the snapshot is loaded.

**Cost.** None.

**Test.** "the rows, pins and writes that the release d8a877a4 saved open whole" in `clients/js/test/outbox-store.test.ts`, on a store that this release wrote.
