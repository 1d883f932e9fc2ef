# pages-3: a stale page reported a write that did not happen

**How it showed.** With all nodes stopped, assigning a job twice said "The database has the change" though no row changed.

**Cause.** Any answer with a position counted as the page's own write.

**Fix.** Only one that changed rows does. Unknown totals show a dash, nodes are not shown as ready after the demo has ended, and a slow database gets a notice.

**Cost.** Nothing.

**Test.** `TestDemoInABrowser`, for the write.
