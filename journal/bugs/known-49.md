# A table that keeps being rewritten or locked is never copied

**Found** in the manual, which admitted it. Its readers stayed stale with no end, and `status` gave no cause.

**Cause.** A copy gives way to the application and starts again. Only the database's refusals were counted, and each rewrite began a new count.

**Fix.** A reader counts each table's copies that began and were lost, across marks and streams. `status` names the table at three. At ten, which have run for two minutes in all, its queries end with `55000` until a copy is whole.
Waiting behind one long lock counts as nothing, so an ordinary migration ends no query. [At first its time did count](refix-long-migration-ends-subscriptions.md).

**Cost.** Those clients must subscribe again. Each node has its own count, so takeovers delay the error.

**Test.** `TestQueriesFailWhileRewritesKeepATableFromBeingCopied`.
