# Nested recursions stalled planning

A tester of queries and functions found it. Four queries of 60 KiB kept other users from starting.

**Cause.** Each level walked all inner ones, and spent no steps.

**Fix.** Each walk that can repeat spends steps (`Binder.walk`), so such a query gets `54001`.

**Test.** `TestNestedRecursionsSpendThePlansSteps`.

**What failed or is left.** Planning still runs to its bound after its clients have left.
