# An open migration resets its dependents if the physical log cannot be read

**Found by** its author, as the price of [closing a leak](fence-write-passes-ending-policy.md#the-fix-that-closed-it).

**How it showed.** With the reader's second replication login refused, a prepared `REVOKE` put its table in doubt although it never committed. One that writes a role doubts everyone, since nodes cannot see which.

**Cause.** Only the physical log tells a long statement from a process that is stopped after its commit record. Without it, a reader must treat both as committed.

**Fix.** None is possible without the leak, unless a doubt could be taken back.

**Cost.** Those subscriptions are stale until the session is seen idle or at work, or ends, and are then reset. The same goes for a migration that has no record in the last 16 MiB, unless it was known to be open after their start.

**A takeover too.** A tester of the fixes killed the reader seconds after a restart of PostgreSQL, beside a busy open `GRANT`, and got the reset in 3 of 5 tries. A head with any doubt gives the search no start, since the last reader
may have doubted for this very migration. The search of the tail now spares one that has a record in the last 16 MiB. The tester's script then had no reset in 5 takeovers. A doubt does not say what it is for, so the rest stays.

**Test.** `TestAMigrationIsDoubtedIfTheLogCannotBeRead`, whose second case is expected to fail.
