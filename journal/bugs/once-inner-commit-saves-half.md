# A transaction inside `applyOnce` committed the key with half a write

**Found** by a tester (a model) of the outbox, before its release.

**How it showed.** A write called Drizzle's `transaction`, and then failed with a passing error. Its first half stayed. The next attempt found the key, and the device was told that the write was done.

**Cause.** On one connection, a query builder's transaction is a plain `BEGIN` and `COMMIT`. PostgreSQL only warns of the second `BEGIN`, so that `COMMIT` ended the outer transaction. An inner `ROLLBACK` took the key away, and what followed could apply twice.

**Fix.** The write gets a connection that turns those statements into a savepoint's. Refusing them was rejected, since an application's existing functions open transactions as a matter of course. Checking afterwards is too late, as the key has committed.

**Limit.** A `COMMIT` inside a longer text is not seen, and the manual says so.

**Test.** `once.test.ts`, "a transaction that the write opens itself".
