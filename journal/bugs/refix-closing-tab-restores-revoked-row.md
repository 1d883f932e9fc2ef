# A disconnected tab's last save brought a revoked row back

**Found by** a tester (a model) of the client's fixes. It is in no release.

**How it showed.** One tab was disconnected, while another heard of a revocation and saved. The first then closed, and the next offline visit had the row.

**Cause.** [An earlier fix](report-closed-tab-keeps-revoked-rows.md) made each last save a full one, however old its rows were.

**Fix.** Unchanged rows replace another tab's only within a second of hearing a node. Otherwise only their position is saved, and only if the store still has them.

**A second fix.** Within that second the older rows could still win, since a page that is being left cannot wait for a read. So each save is announced to the other tabs, and one that is behind it gives way. A mark in the store, to be compared when loading, would have left no rows at all.

**Test.** "a tab that has heard no node lately…" and "a tab that closes just after another…" in `clients/js/test/offline-store.test.ts`.
