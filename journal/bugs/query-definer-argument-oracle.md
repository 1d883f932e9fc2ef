# A failing argument told whether a hidden row exists

A tester of queries and functions found it. `OFFSET -1` in an argument failed only for an address with an account.

**Cause.** The argument counted as safe, so it was computed where the body used it.

**Fix.** [query-handler-misses-error](query-handler-misses-error.md). Each fallible argument of a user's is also computed ahead of a definer's body.

**Test.** `unreached.sql` in `TestAnswers`.
