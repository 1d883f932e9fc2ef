# A backfill in a migration made everyone stale

**Found by** a tester of the fixes, within 20 minutes of [the fix that caused it](fence-write-passes-ending-policy.md#the-fix-that-closed-it).

**How it showed.** `ADD COLUMN` and its backfill in one transaction, on a table that was not even published, made all results up to 6 s late on a link of 400 Mbit/s.

**Cause.** The fence fetched all of the server's log since its last search, while every commit waited. What was logged during one search made the next longer.

**Fix.** A transaction that is not yet visible has logged nothing after its commit record. So any record of it near the end of the log proves that it had not committed, unless the commit follows there. The search reads the last 1 MiB, and failing that at most 16 MiB.
After each, the catalogs are asked again about the suspects that are left. Work in a savepoint is logged under another ID, but a session that has a subtransaction's lock has not begun to commit, so it needs no search.

**Cost.** A migration that logs nothing while others log over 16 MiB between two searches is [doubted](withheld-log-resets.md).

**Wrong guesses.** We had tried a migration that logs 20 MB/s only on a local socket, and took the plain socket for the whole cure.

**Test.** `TestOnlyTheTailOfALongLogIsSearched` and `TestAMigrationInASavepointIsSeenToBeOpen`.
