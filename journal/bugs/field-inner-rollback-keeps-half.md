# A savepoint called `nested` kept half of a transaction under `applyOnce`

**Found by** a tester of the offline client (a model).

**How it showed.** An inner `ROLLBACK` stopped at the application's own savepoint, so the statements before that committed.

**Cause.** Inner transactions become savepoints, which all had that name.

**Fix.** Each write draws a name. A write that leaves a `BEGIN` open now fails, as it would never have committed on a bare connection.
A name for each inner transaction was weighed. But after `BEGIN; …; COMMIT` fails midway, only the database knows that the savepoint is still there, so it does the pairing.

**Cost.** A function with a `BEGIN` that nothing ends used to commit, and now gets an error.

**Tests.** "a ROLLBACK undoes its whole transaction, whatever the write calls its savepoints", and the next in `once.test.ts`.
