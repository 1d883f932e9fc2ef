# Two overlapping optimistic reorders showed a row twice

**Found by** a tester (a model) of the client's fixes. **It is partly open.**

**Cause.** `mendGuesses` paired the rows that a settled patch took with those that it gave by their order, which a sort breaks.

**Fix.** It runs the patch on each guessed row by itself. No row is then repeated or lost, and the values are right.

**What is left.** The list is not sorted again, so its order is wrong until the earlier write settles.

**Test.** Its script in `e2e/open`.
