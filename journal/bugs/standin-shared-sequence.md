# The stand-in gave a stored sequence value again

**How it showed.** One transaction took a value with `nextval` and stayed open. Another stored that value and committed. After `kill -9`, the next insert got the same value, and `23505`. Found by a tester (a model) of the operator's tools.

**Cause.** A counter was logged only once the transaction that advanced it had ended. In PostgreSQL, any later commit flushes it.

**Fix.** Each commit logs every counter that has moved since the one before.

**Cost.** A few bytes in such a commit's record. The format is unchanged.

**Test.** `TestAValueThatAnotherTransactionStoredIsNotGivenAgain` in `internal/lab/primary`.
