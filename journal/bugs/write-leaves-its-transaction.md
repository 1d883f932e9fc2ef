# An offline write committed twice, or by half

**Found by** a tester (a model) of `applyOnce`, before its release.

**How it showed.** On PostgreSQL, a write saved its items under `Promise.all`, and one branch threw. After a refusal the other items were in the table. After a passing error they were there twice. A plain loop was right.
Another write ran `COMMIT /* tag */`, as a tracing library makes it, and then refused. Its first half stayed, and the device heard that all was applied.

**Cause.** The application's function had the pool's own connection. Branches that were still running sent their statements after the rollback, where each commits by itself, or joins the next borrower's transaction. And only a bare `COMMIT` became a savepoint's release.

**Fix.** The connection is lent. It takes no statement once the function has ended, and its `release` does nothing, which Kysely calls after each query. Each statement of a text is looked at, past comments and quotes, so the manual's rule to send `BEGIN` and `COMMIT` alone has gone.
Asking the database afterwards whether the transaction is still the same was rejected: half a write has committed by then.

**Tests.** The last four in `clients/js/test/cluster/once.test.ts`.
