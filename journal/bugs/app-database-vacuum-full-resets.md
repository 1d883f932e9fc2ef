# VACUUM FULL of the database reset readers

**Found** by a tester: six runs gave 8 resets among 6 readers.

**Cause.** It rewrites `pg_class` too, and a row's updates were counted from its last place. Those places also stayed out of date until the next change, which then reset.

**Fix.** Across a rewrite, all versions that lead to the row are counted, less those that earlier looks saw replaced and that a slot surely keeps. A look that finds no change reads the places again if a file is new.
Counting the index's dead entries, as was proposed, would leak: an update after the rewrite may make none.

**Cost.** One question for each place in `pg_class`. Past 500 pages it is not asked, and the reset stays.

**Test.** `TestUpdatesAreCountedAcrossARewriteOfTheCatalogs`.
