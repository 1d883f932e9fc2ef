# A sort without an index ended the node

**Found** by a tester of large tables. `ORDER BY lower(country) LIMIT 10` on 1.2 GiB killed a node of 900 MiB.

**Cause.** All tied rows went into a heap: [the same mistake](disk-search-loads-whole-table.md). Derived columns and new defaults make copies of a whole table's rows too.

**Fix.** Past 8 MiB, a read keeps only the sort keys and names of the first rows, up to 16 MiB. It fetches them as they are wanted, and scans again after the last.

**Cost.** A query that goes through all of such an order scans once for each 24 to 48 MiB of keys. The tester's run peaks at 418 MiB. Of 60 such sorts at once on a busy node of 1 GiB, 12 were answered and 48 told to retry.

**Test.** `TestAReadHoldsLittleOfWhatItPasses`, `TestSortsInPassesAndManyRangesAgainstModel`.
