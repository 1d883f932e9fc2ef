# One large result erased all closed queries

**How it showed.** A query with over 10,000 rows left no screen that opened offline. Found by a tester of the fixes (a model).

**Cause.** The fix of [kept queries](report-kept-queries-fail-open-one.md) made room at every `54000`.

**Fix.** It makes none for a limit that the query passes by itself, which only the message tells.

**Cost.** None.

**Test.** "a query that is too large by itself…" in `clients/js/test/offline-kept.test.ts`.
