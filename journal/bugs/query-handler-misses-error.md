# A handler missed the errors of aggregates and OFFSET

A tester of queries and functions found it. A NULL key of `jsonb_object_agg` ended a subscription, in spite of `WHEN OTHERS`.

**Cause.** Three searches each listed the relations that fail, and took the rest for safe.

**Fix.** `logical.FailsItself` answers for all three. An aggregate, a window function or a set function may fail unless it is marked `Infallible`. Cost: more statements are tried ahead.

**Test.** `unreached.sql` in `TestAnswers`.
