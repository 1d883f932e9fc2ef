# A window kept a plan that relied on a dropped unique index

**How it showed.** After `DROP INDEX` and a duplicate, a sum over a join stayed at its old value.

**Cause.** One of the query's other plans had turned the join into a test, because of the index. The window outlived the migration, as its first plan did not change.

**Fix.** No plan's result depends on an index: see [bug-design-1.md](design-1.md).

**Cost.** As there.

**Test.** `TestNoResultDependsOnAUniqueIndex`, and `TestLiveEdgesAgainstPostgreSQL`, in which an index comes and goes.
