# A patch read wide rows over and over

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** One commit updated 40,000 neighbouring cold rows of 6 kB. All later commits waited 20 to 35 s.

**Cause.** The patch asked for up to 65,536 rows, kept the first that fitted in 4 MiB, and asked for the rest again.

**Fix.** It asks for half as many as would fit, by the size of those that it last read. After a batch that did not fit it asks for at most a quarter as many. The table's mean alone would not do, since wide rows are often neighbours.

**Cost.** None.

**Test.** `TestAPatchOfWideRowsHoldsFewAndReadsEachAboutOnce`.
