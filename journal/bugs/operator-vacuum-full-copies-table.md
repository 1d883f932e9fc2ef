# VACUUM FULL of the database copied tables that once got a default

**Found by** a tester of the operator's tools.

**How it showed.** A plain `VACUUM FULL` had 4 of 6 small tables copied, each of which had had `ADD COLUMN … DEFAULT`. Naming only the tables copied none.

**Cause.** The rewrite clears `atthasmissing`, which is one update of the column's row. If `pg_attribute` was rewritten within the same look, its updates could not be counted, so the rewrite looked like `ALTER TYPE … USING`.

**Fix.** `countAcrossRewrite` counts all versions that the new file has of a column's row, as it did for a table's. The slot keeps those since the last look, so the count is never too low. A change of type makes two updates, and still copies.

**Left.** Older versions count too. So a table is still copied if its column is under a minute old or an old snapshot keeps those, or if `pg_attribute` has over 500 pages, which is about 25,000 columns.

**Test.** `TestATableThatIsRewrittenWithTheColumnsCatalogNeedsNoCopy`, with the change of type as its twin.
