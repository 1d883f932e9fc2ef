# A set function's error confirmed a guess

A tester of queries and functions found it. `generate_series` with a step of 0 failed only for the code of a disabled link.

**Cause.** The query counted as unable to fail, so a definer's subquery supplied loose keys.

**Fix.** [query-handler-misses-error](query-handler-misses-error.md). Cost: more queries get no keys from a definer's function.

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.
