# Resuming users added up a whole table at each catalog

**Found by** a tester (a model) of the core, as one cause of [slow-recovery](slow-recovery.md).

**How it showed.** 24 users held one total over 1.1 million rows, on a node with 2 cores. They left one after another, with a migration between each two, and resumed together.
Some took a minute, and clients of the recorder were reset with `expired`. No wrong row came of it.

**Cause.** Any change of the catalog closed every summary to new users, and those behind it shared one only with the very same plan. So each catalog cost a read of all rows, even if no query read what had changed.

**Fix.** A summary is found by its table, range and expressions, under any catalog, until that table is reshaped (`summary/registry.go`).
Equal expressions compute the same, since a function's name holds the labels, collation and settings that it depends on. Windows that outlive a migration rely on that too. Policies are applied above a summary, by each user's own plan.

**Measured,** in one run each, as the node's CPU for all resumes and the time until the last was current.

| between their positions | before | after |
|---|---|---|
| `CREATE TABLE` that no query reads | 48.8 s, 42 s | 0.1 s, 0.3 s |
| `ADD COLUMN` on the table that the policy reads | 69.9 s, 60 s | 0.1 s, 0.3 s |

On PostgreSQL 18, new users of eight totals matched the database after each of 17 migrations, among them time zones, enum labels, collations, generated columns and policies.

**Cost.** None that we measured.

**Limits.** A summary serves no position before its birth, and none across a change to its own table's columns. A user who resumes there still reads the rows once, for itself and those after it.

**Tests.** `summary`'s `TestUsersOfAllCatalogsShareASummary` and `TestAQueryThatHasComeToMeanSomethingElseGetsAnotherSummary`.
