# A closed query held up every write

**Found by** a tester (a model) of the clients. It is in no release.

**How it showed.** `mutate` took 22 s while a closed query's table was locked.

**Cause.** [An earlier fix](clients-migration-forgets-closed-queries.md) keeps such a query through a migration, and `waitFor` counted it.

**Fix.** Only the application's subscriptions count. A stale closed query is never handed back, so its rows cannot show.

**Cost.** None.

**Test.** "a closed query that a migration holds up delays no write" in `clients/js/test/offline-kept.test.ts`.
