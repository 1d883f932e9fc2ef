# An error told that half of a definer's condition holds

A tester of queries and functions found it. A division failed only for a locked document's code.

**Cause.** The first half of the body's `AND` chose the rows.

**Fix.** That of [query-masked-column-shows-in-error](query-masked-column-shows-in-error.md).

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.
