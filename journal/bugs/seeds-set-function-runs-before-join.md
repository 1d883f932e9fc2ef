# A view's set function ran before its join

A tester of queries and functions found it. The error of `generate_series(1, seats::int)` quoted another user's booking.

**Cause.** The function was one more item of the query's join.

**Fix.** `forEachRow` makes a function that can fail depend on the whole join. One in `FROM` that can fail on a withheld column waits for the items that are joined before it. Cost: it cannot drive the join.

**Test.** `unreached.sql` in `TestAnswers`, and `TestWhatIsWithheldDecidesNoRowsOrErrors`.
