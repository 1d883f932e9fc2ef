# On the stand-in, FOR KEY SHARE failed after an update that kept the keys

**Found by** a tester (a model) that compared the stand-in with PostgreSQL 18.

**How it showed.** Under `REPEATABLE READ`, `SELECT … FOR KEY SHARE` got `40001` if a commit since the snapshot had changed other columns of the row. PostgreSQL gives the snapshot's row.

**Cause.** Every lock asked whether the row had been written at all.

**Fix.** A transaction lists the rows that it deletes, gives new keys or locks `FOR UPDATE`. Its commit records which of those it wrote, and `FOR KEY SHARE` asks only for such writes.
Comparing the row's keys would miss one that was changed and changed back. [The locks](standin-shared-locks.md) were changed later.

A second tester (a model) found that this missed an upsert which sets a key to the value that it has, and a third that it missed `SET id = t.id`. Any key that `SET` names now counts.

**Cost.** Eight bytes for each listed row until the commit, and a second map entry while a repeatable read is open. Time was not measured.
Any update still counts in a table without a primary key, whose rows cannot be followed.

**Test.** `key-share.sql` in `pgwire`'s `TestScripts`.
