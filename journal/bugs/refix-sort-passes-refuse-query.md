# A sort with a long list of keys was refused

**Found** by a tester of the fixes, before any release. One of 5,000 keys had nearly all rows, and the query passed the limit on rows read.

**Cause.** [A sort's memory](disk-sort-loads-whole-table.md) was shared equally, so that range kept a few dozen rows in each pass. Every pass counted.

**Fix.** A range that needs another pass borrows sixteen times its room, from 32 MiB for the whole result. Later passes count only as time.

**Cost.** A sort may hold 48 MiB.

**Test.** `TestOneLargeRangeAmongManyIsSortedInFewPassesThatCountOnce`.
