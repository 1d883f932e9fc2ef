# A query with a lost write's position never loaded

**Found by** a tester (a model) of the clients.

**How it showed.** It was opened after a failover that had lost the write, and was still `loading` 25 s later.

**Cause.** Both clients gave up `after` only for the queries that were waiting when the history changed.

**Fix.** A client that has seen a history end sends no `after`. A first result holds every commit before its request anyway.

**Cost.** A position that has yet to be committed no longer delays a query then.

**What is left.** A new client cannot tell a lost position from a later one, and waits for it.

**Test.** `TestNothingWaitsForAPositionThatANewHistoryLacks`, and "a new history ends the waits…" in `clients/js/test/origin.test.ts`.
