# An error revealed what a definer's result masks

A tester of queries and functions found it. A division failed only for somebody on sick leave in another team.

**Cause.** The column's or field's `AND` joined the user's conditions.

**Fix.** That of [query-masked-column-shows-in-error](query-masked-column-shows-in-error.md).

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.
