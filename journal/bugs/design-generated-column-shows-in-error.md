# An error revealed the column behind a generated one

A tester of queries and functions found it. A division failed only for a private sick leave.

**Cause.** The expression's `AND` joined the user's conditions.

**Fix.** That of [query-masked-column-shows-in-error](query-masked-column-shows-in-error.md), for an expression that reads a secret column.

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.
