# A walk through JSON failed at its first leaf

A tester of queries and functions found it. The recursion gave `22023`.

**Cause.** The term's `WHERE` read only the last round's row, and was tested on the function's rows.

**Fix.** That of [seeds-unreached-query-shows-secret](seeds-unreached-query-shows-secret.md).

**Test.** `unreached.sql` in `TestAnswers`.
