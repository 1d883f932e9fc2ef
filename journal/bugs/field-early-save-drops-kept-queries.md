# A save replaced kept rows before they had loaded again

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** After a change of tenant and back, the signal went before a large kept query had loaded. It did not open offline any more.

**Cause.** The next save wrote only the queries that had answered.

**Fix.** No save comes while a snapshot is being read. The earlier snapshot then stands, for up to a minute, while queries that it has are loading. A result that has lost a row meanwhile is taken out of it, since that row may be revoked. If only closed queries are waited for, the new rows win instead.

**Weighed.** Saving old and new results together would show two positions on one screen.

**Cost.** In that minute, an open screen's saved rows can be old or missing.

**Test.** "a kept query's saved rows stand…" in `clients/js/test/offline-kept.test.ts`.
