# A caller's condition passed a function's guard

A tester of queries and functions found it. `WHERE n > 9` computed `code::int` ahead of the `IF` that protects it.

**Cause.** The column read none of the function's rows, so a condition on it could go anywhere.

**Fix.** `tieToRows` makes such a column a Var, and lowering puts its value into no condition that could then fail (`waitsForRow`). See [seeds-unreached-query-shows-secret](seeds-unreached-query-shows-secret.md).

**Test.** `unreached.sql` in `TestAnswers`.
