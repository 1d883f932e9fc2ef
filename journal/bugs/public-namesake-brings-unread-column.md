# A column with a table's name brings all of that table

**Found by** a tester who tried faults that users of other systems have reported. A policy compared the column `account` with a row of the table `account`, whose password hashes then lay on the nodes.

**Cause.** Any bare name was taken for a possible whole row.

**Fix.** [`reach` now walks the parser's trees](../holding-columns.md#who-decides). As in PostgreSQL, a column of any level comes before a table of that name.

**Test.** `TestGeneratedQueriesNeedExactlyTheColumnsThatThePlannerReads`.
