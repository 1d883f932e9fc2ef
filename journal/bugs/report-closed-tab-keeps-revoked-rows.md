# A revoked row that a closed tab saved stayed on the device

**How it showed.** The other tab was online for 12 s after the revocation, and the next offline start showed the row. Found by a tester of the clients (a model).

**Cause.** A tab whose rows had not changed trusted its memory of what it had written.

**Fix.** Every 5 s it reads the stored snapshot, and saves in full if that is not its own. A last save is in full if the tab [has just heard a node](refix-closing-tab-restores-revoked-row.md).

**Cost.** That read, and two idle tabs replace each other's snapshot.

**Test.** "a tab whose rows have not changed…" in `clients/js/test/offline-store.test.ts`.
