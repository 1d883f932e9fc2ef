# An ordinary generated column was refused

**How it showed.** With a setup by a superuser, a generated column that a migration had added gave `0A000` if its table had an index on a function of the application's.
On PostgreSQL 15, an enum column and an unrelated domain's check had the same effect. A tester (a model) found both before a release.

**Cause.** Where values [could not be compared](generated-drift.md), any expression younger than its table counted as changed. Any column of a user's type made all domains count.

**Fix.** Only the types of the column, of its expression and of the columns that it reads count, and an enum brings in no domain. Where no comparison can be made, a column is refused only if:

- the cluster saw its expression stored anew, as a change of the type does, or an earlier copy found a difference;
- the column is as old as the table and its expression is not. A later column or default of the table's age shows the first, and so does a table that was never rewritten.

Comparing beside such an index is not safe. Only a planned query reads a generated column, and planning can run the index's functions.

**Cost.** The catalogs cannot tell a column that was added from a last column whose type was changed, so some wrong values were served.
The signs were later [replaced by comparing beside most such indexes](generated-drift.md#columns-that-were-not-compared).

**Test.** `TestGeneratedColumnsBesideAStrangersIndex` and `TestAStrangersDomainDoesNotStopTheComparisonOfOtherColumns`.
