# With a long key, indexes took three times the budget

**Found** by a tester of large tables. The live heap was 422 MiB under a budget of 128.

**Cause.** Each index entry counted for 20 bytes, though it holds its whole key.

**Fix.** A tree counts its keys' bytes, and a loader measures them as rows come.

**Cost.** More tables are partial. Keys with a long common start count for more than they take.

**Test.** `TestTheCountIsWithinTheBudgetAndNearTheHeap`.
