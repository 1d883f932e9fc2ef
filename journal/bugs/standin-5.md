# The stand-in lost updates and missed conflicts

**How it showed.** Under `REPEATABLE READ` an upsert overwrote a later deposit, and two `UPDATE … SET id = id` both committed. A row that was locked `FOR UPDATE` gained a child, which a cascade then deleted.

**Cause.** Conflicts were found by comparing values, and `FOR UPDATE` locked the row but not its keys.

**Fix.** While a repeatable read may write, `txn.written` records the rows of each commit, and a write or an upsert fails if its row is newer than the snapshot. `FOR UPDATE` also takes the keys that foreign keys refer to, and holds none of its locks while it waits for another.

**Cost.** The record holds the last 2¹⁹ to 2²⁰ changes. A transaction that is older than those conflicts by table.

**Not done.** The locks' stamps were not used, since rows share them, and a busy database would get false conflicts.

**Test.** `TestScripts/conflicts.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18, and `TestARewriteConflictsWithAnOlderSnapshot`.
