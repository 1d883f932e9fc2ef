# An origin's commit time was taken for the database's

**How it showed.** A large transaction set a replication origin after its first rows, with a commit time in 2100. Its entry was not marked as replicated, so that time counted for `now()`.

**Cause.** PostgreSQL announces an origin only with the first block of a transaction that it sends early.

**Fix.** Such a commit is read again whole if its time is after the moment it was sent, or over a second before the last commit's. PostgreSQL then names the origin.

**Cost.** Whole commits for a minute after each.

**Test.** `TestAnOriginThatIsSetAmidALargeTransactionIsKnown`.
