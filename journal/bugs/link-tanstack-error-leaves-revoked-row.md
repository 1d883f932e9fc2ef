# A query over a collection kept a revoked row

**Found by** a tester of the clients (a model).

**How it showed.** Ann edited a job, her grant was revoked, and her server refused the write. The collection was empty, but a query over it kept the whole row for good.

**Cause.** The truncation left the write's guess. The error then stopped TanStack's queries from taking changes, so they missed its rollback.

**Fix.** Writes that are under way are rolled back before the error is marked.

**Cost.** Their `isPersisted` rejects, though they may still commit.

**Test.** "a write's guesses leave a collection with its rows, at an error or under other claims".
