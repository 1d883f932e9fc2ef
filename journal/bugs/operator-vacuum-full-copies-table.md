# VACUUM FULL of the database copies tables that once got a default

**Found by** a tester of the operator's tools.

**How it showed.** A plain `VACUUM FULL` had 4 of 6 small tables copied, each of which had had `ADD COLUMN … DEFAULT`. Naming only the tables copied none.

**Cause.** The rewrite clears `atthasmissing`, which is one update of the column's row. If `pg_attribute` is rewritten within the same look, its updates cannot be counted, so the rewrite looks like `ALTER TYPE … USING`.

**Fix.** None was tried. It would narrow a reset, and no time was left to have that tested from outside. `countAcrossRewrite` does the like for `pg_class`.

**Cost.** The reset `copy` for those tables' readers.

**Test.** `TestATableThatIsRewrittenWithTheColumnsCatalogNeedsNoCopy`, which is expected to fail.
