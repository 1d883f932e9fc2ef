# After a new connection, the outbox waited for another table's copy

**Found by** a tester of recent fixes (a model), in TypeScript. Kotlin was right. No release had it.

**How it showed.** One result was stale while its table was copied. Writes to another table went on until the connection broke, and then waited for the end of the copy.

**Cause.** [The question about confirmed writes](device-zone-loss-drops-confirmed-write.md) waited until all results had the write. The wait for a write's own receipt already passed over results that are held up.

**Fix.** Both are one function now.

**Cost.** None.

**Test.** "writes go on after a new connection, while a table's copy holds a result up" in `outbox-store.test.ts`.
