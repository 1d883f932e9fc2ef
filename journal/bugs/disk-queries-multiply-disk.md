# A visitor's queries multiplied the directory

**Found** by a tester of large tables. Twelve of one row each took it from 64 to 501 MiB.

**Cause.** An automatic index was weighed by the rows in memory, of which a large table may have none.

**Fix.** On disk they count their long keys, which may take as much as the rows and 64 MiB. Each step of a build projects its size before it writes. One that grows too large is given up. Reads do not ask for it again for a minute.

**Cost.** Such reads [sort](disk-sort-loads-whole-table.md). The tester's directory stays at 64 MiB.

**Test.** `TestAutomaticIndexesTakeNoMoreOfTheDiskThanTheRows`.

**What failed.** Counting short keys too [refused an ordinary join](refix-index-budget-refuses-join.md).
