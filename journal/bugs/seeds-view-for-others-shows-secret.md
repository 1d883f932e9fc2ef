# A view for administrators ran its subquery for anyone

A tester of queries and functions found it. `SELECT *` failed with `22P02`, and quoted a hidden offer.

**Cause.** The view's `WHERE EXISTS` was applied to the rows of its limit.

**Fix.** That of [seeds-unreached-query-shows-secret](seeds-unreached-query-shows-secret.md).

**Test.** `unreached.sql` in `TestAnswers`, and `TestWhatIsWithheldDecidesNoRowsOrErrors`.
