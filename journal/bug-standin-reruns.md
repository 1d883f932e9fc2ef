# On the stand-in, a volatile function in a condition can miss a commit

**Found by** a fixer (a model), as what is left of [standin-waits](bug-standin-waits.md).

**How it shows.** `UPDATE jobs … WHERE is_open(id)` changes a job that another transaction closed and updated after the statement's snapshot. PostgreSQL calls the function
again on a new snapshot, and skips the row. It needs three attempts in a row that each meet such a commit, on a row that the one before had not locked.

**Cause.** The stand-in gives a function a newer snapshot only by running its whole statement again, which then also finds newer rows.

**What was tried.** Without a bound, a tester (a model) kept an update of 100,000 rows running until its timeout, with 8 writers that added rows.
So a statement runs again at most twice. Then it gets `40001` if a value that it stores or returns may be stale. The same error for conditions would fail
ordinary bulk updates under a policy whose helper lacks `STABLE`, so those keep the last snapshot.

**Cost.** That update took 0.9 s, against 0.3 s with one attempt, and 0.8 to 1.0 s on PostgreSQL 18.

**Test.** `TestAConditionSeesEveryCommitThatOvertookItsStatement` is expected to fail. `TestAStatementThatKeepsMissingCommitsEnds` checks the bound.
