# An alias that is used twice brings a whole table

**Found by** a tester who compared the code with PostgreSQL's grammar. Two subqueries each called their table `s`, and `session.token` was in a node's files.

**Cause.** A text had one scope. So the other table's `s.who` was taken for a function of a session's whole row.

**Fix.** [`reach` now walks the parser's trees](../holding-columns.md#who-decides), with a scope for each level. A field is a call only if a function has that name.

**Test.** `TestGeneratedQueriesNeedExactlyTheColumnsThatThePlannerReads`.
