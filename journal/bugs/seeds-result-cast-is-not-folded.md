# A constant that is too long for a function's result gave NULL

A tester of queries and functions found it. PostgreSQL gives `22001`.

**Cause.** The conversion was not listed among the constants.

**Fix.** `returned` converts through `convertedAhead`.

**Test.** `unreached.sql` in `TestAnswers`.
