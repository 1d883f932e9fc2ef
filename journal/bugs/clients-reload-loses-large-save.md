# A large last save before a reload was lost

**Found by** a tester (a model) of the clients.

**How it showed.** With 118 kB of rows, a revoked row came back after four of eight reloads in Chromium.

**Cause.** It began with values of over 64 KiB, which Chromium is thought to fetch from the page after the commit.

**Fix.** IndexedDB gets a value in smaller parts, in one transaction. In any store the small entry for the position is written first, and rows from before it are not loaded.

**Cost.** After a save that is cut short, nothing opens offline.

**Wrong turns.** Keys that are arrays would have made an earlier client's sign-out throw. It takes these parts for other users' rows, and erases them.

A tester of the fixes saw two faults in the first version. A store that throws at once left a rejection unhandled, and rows that had not changed were outdated by a later position. An earlier client that gives up, in a tab beside a new one, erases only the first part.

**Test.** "rows are not shown once a later save has begun…" in `clients/js/test/offline-store.test.ts`. `TestAnAppOpensOfflineAndCatchesUpPastTheHistory` reads parts in a browser. The race itself was tried only by the tester's script. Two runs had no old row in eight reloads. A third timed out, as it would if a save were cut short and nothing opened.
