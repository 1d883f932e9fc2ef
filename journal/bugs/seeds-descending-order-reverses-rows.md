# A descending order reversed a function's rows

A tester of queries and functions found it. Each trip's goal came before its start.

**Cause.** The sequence of `RETURN NEXT` was a tie, and ties follow the last key.

**Fix.** The parts of a function have an order of their own. A lateral `VALUES` or `UNION ALL` keeps its sequence too.

**Test.** `turns.sql` in `TestAnswers`.
