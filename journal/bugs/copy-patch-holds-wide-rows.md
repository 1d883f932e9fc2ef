# One commit of wide rows killed a node, and again at its restart

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** It added 56,000 rows of 16 kB to a table of 400,000 that was partly on disk, under a limit of 800 MiB.

**Cause.** A patch looked at its bytes only between batches. Those were sized by their keys and old rows, and not by the new ones.

**Fix.** It looks after each row.

**Cost.** None.

**Test.** `TestAPatchOfWideRowsHoldsFewAndReadsEachAboutOnce`.
