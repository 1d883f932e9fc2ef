# A disconnected tab that closed a query brought a revoked row back

**Found by** a tester (a model) of the clients.

**How it showed.** As [the bug before](refix-closing-tab-restores-revoked-row.md), but the tab closed a subscription before its client.

**Cause.** That fix guarded only unchanged rows, and closing a query makes its rows count as changed.

**Fix.** `Shelf.save` decides for every save. One that brings no news from a node first reads the store, and gives way if another tab has erased the rows, or saved later ones.

**Cost.** A page that is being left may lose such a save, which has only the list of its queries.

**What is left.** A page that is being left cannot wait for a read. If it has heard a node since its last save, it writes at once.

**Test.** "a tab that has heard no node lately…" in `clients/js/test/offline-store.test.ts`.
