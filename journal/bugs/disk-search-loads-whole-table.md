# One search of a large table ended the node

**Found** by a tester of large tables. `WHERE state IN (0, 1) AND body LIKE '%zebra%'` on 1.6 GiB killed a node of 1 GiB.

**Cause.** Reads kept rows as if they were references, but each row from the disk is a copy. This one noted every row, so as not to repeat it in another range.

**Fix.** A row is given by the first range that holds it, so nothing is noted. Only a read that may start again after an index notes rows, by their keys. Pages end at real bytes, and all ranges share one bound. What a read holds counts as the user's work in progress, and waits for room like it.

**Cost.** A hash for each row of a read with many ranges. The tester's run now peaks at 433 MiB.

**Test.** `TestAReadHoldsLittleOfWhatItPasses`, `TestSortsInPassesAndManyRangesAgainstModel`.
