# A branch that was not taken raised its error

A tester of queries and functions found it. `find('printer')` gave `22P02` from the branch for numbers.

**Cause.** The `IF` filtered the rows of a limit that had already run.

**Fix.** That of [seeds-unreached-query-shows-secret](seeds-unreached-query-shows-secret.md).

**Test.** `unreached.sql` in `TestAnswers`.
