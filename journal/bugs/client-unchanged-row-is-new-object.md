# Unchanged rows became new objects

**How it showed.** 24 did in 200 transactions that reordered a list. Found by a tester of the clients (a model).

**Cause.** One edit can take a row away, and another bring the same cells.

**Fix.** After a step, rows that went are matched by their cells with those that came. Workers use the same outcome.

**Cost.** The text of each changed row, twice.

**Test.** "a row that one edit takes…" in `clients/js/test/origin.test.ts`.
