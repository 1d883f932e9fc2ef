# After a new column with a default, no node could start

**Found** by a tester of large tables. 1.5 million rows got a default of 750 bytes.

**Cause.** A start judged by the recorded size that the table fit, and then wrote the default into each row. Saves widened rows too, and updates took the widened size off a sum of short ones.

**Fix.** Rows stay short in loads and saves, and sizes are those that are stored. A start also counts what it reads, and leaves a table on disk once that is too much, since earlier checkpoints may hold widened rows.

**Cost.** Each read of such a row widens it. A start may read a table in vain, up to the budget.

**Test.** `TestTheCountIsWithinTheBudgetAndNearTheHeap`, `TestALoadLeavesATableOnDiskThatProvesLargerThanItsRecord`.
