# A table that had a left-out name between two looks is published

**Found by** the author of [the first fix](bug-traceless-left-out.md), who left it open.

**Cause.** A trace was taken for the whole story: a key's name cleared a renamed table, and a new owner or schema hid a rename.

**Fix.** A new table that was renamed may have had any name. So may one with a new owner or schema, unless that directly followed its birth, its key bears its name or it has a known parent.
A new schema that was written after its table may have had any name too. A former partition is known by its columns' places as well as their names, also if its parent has grown or gone. After a restore, the last census counts by name.

**Cost.** Under a pattern with `*`, or one whose table does not exist, a table that is built and renamed in one migration stays out, unless it takes a known table's name. The test's case `j` said the opposite, and was changed.

**What remains,** since closing it would refuse what `pg_dump` and partition managers do every day:

- A rename, then the primary key, then a new owner or schema.
- A detach, then another parent, or a new default for every column.

A table that the reader had already seen as wanted stays so. Counting commands to prove that none was a rename was considered: `CREATE TABLE` itself uses a number of them that leaves no trace.

**Test.** `TestATableThatNobodySawUnderItsLeftOutNameStaysOut`.
