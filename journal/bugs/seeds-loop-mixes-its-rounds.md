# A loop mixed its rounds

A tester of queries and functions found it. It gave in, in, out, out.

**Cause.** The list of a round's rows could lead the join.

**Fix.** `callOrder`, as in [seeds-set-function-loses-order](seeds-set-function-loses-order.md). Rounds over a table without a key can still mix if they are alike.

**Test.** `turns.sql` in `TestAnswers`.
