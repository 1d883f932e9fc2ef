# `VACUUM FULL` after a dropped column copies the table

**Found by** the tester who recorded clients under faults. `DROP COLUMN` and then `VACUUM FULL`, the usual way to get the space back, reset all readers in 8 of 15 rounds.

**Cause.** If one look saw a new file and any changed or new column, it took the values for recomputed.

**Fix.** A column that is dropped, or new and not held, does not count: nobody reads what a rewrite has put there.

**Tried and taken back.** I also spared a new column that had no default and no dead row. The test then found a wrong NULL: `ALTER TYPE … USING` updates the column's row within its page, which no index shows.
So a table is still copied if one look sees both a rewrite and a new column that nodes hold. Its catalogs are those of a column that was filled in.

**Test.** `TestARewriteBesideAColumnThatComesOrGoesCopiesOnlyForNewValues`.
