# Many small partitions never went to disk

**Found** by a tester of large tables. 1,500 of them held 79 MiB under a budget of 16.

**Cause.** Each table below a 256th of the budget was exempt.

**Fix.** The smallest have a 16th of it together, whatever those take that must be whole. A table's pools start at a quarter of the size.

**Cost.** More files. Those partitions now hold 12 MiB. A table's fixed cost, up to 32 KiB, is still outside the budget.

**Test.** `TestTheCountIsWithinTheBudgetAndNearTheHeap`.
