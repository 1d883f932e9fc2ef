# Rows that 0.3.0 had saved did not open after an upgrade

**Found by** a tester (a model) of upgrades.

**How it showed.** An application got the new client and started with no network. None of its 40 saved rows opened.

**Cause.** [Saved rows are named by the client's URLs too](saved-rows-of-another-database.md), and nothing looked under 0.3.0's name.

**Fix.** Where a client has none of its own, it loads those. Its first save moves them.

**Cost.** Until that save, an application with several databases and no `name` shows them for each, as 0.3.0 did.

**Test.** "the rows that 0.3.0 saved…" in `clients/js/test/offline-store.test.ts`, on a store that this release wrote.
