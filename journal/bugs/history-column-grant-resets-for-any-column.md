# Under grants on columns, any column's change resets a query

**Found by** the tester who recorded clients under faults. Adding, renaming or dropping a column that a role could not read reset all its queries of that table.

**Cause.** Even `count(*)` takes the grant of some column, so planning noted that all of them mattered.

**Fix.** One readable column proves that privilege. A query that uses one depends on nothing more, and any other depends on the first. Only a query that is denied depends on all.

**What would not have worked.** To reset only when all readable columns are in doubt at once is more exact, but two revocations in turn would each pass, and the count would still be sent.

**Wrong guess.** The whole row had also covered the order of ties, which goes by all granted columns if the key is not granted. I found that by reading, after the first fix had landed. Such a query still depends on all columns, and any other on the key.
For the same reason a grant on one column still resets all of the grantee's queries of that table.

**Test.** `TestAQueryUnderGrantsOnColumnsDependsOnOneOfThem`.
