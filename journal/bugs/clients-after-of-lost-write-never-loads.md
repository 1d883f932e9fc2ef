# A query with a lost write's position never loaded

**Found by** a tester (a model) of the clients.

**How it showed.** It was opened after a failover that had lost the write, and was still `loading` 25 s later.

**Cause.** Both clients gave up `after` only for the queries that were waiting when the history changed.

**Fix.** A client that has seen a history end sends no `after`. A first result holds every commit before its request anyway.

**Cost.** A position that has yet to be committed no longer delays a query then.

**A second fix.** A new client still waited. A receipt is from before a commit that has been made, so the TypeScript and Kotlin clients drop it once they are fresh as of 2 s after the request, and still short of it.

**What is left.** A bare position that was lost cannot be told from a later one, for which a query has to wait, [unless there was an outage](link-go-after-is-dropped.md).

**Test.** `TestNothingWaitsForAPositionThatANewHistoryLacks`, and "a new history ends the waits…" and "a new client stops waiting for a receipt…" in `clients/js/test/origin.test.ts`.
