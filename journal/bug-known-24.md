# A reload that is undone can have failed a query unseen

**Found** by a tester. A row was delivered that existed only while `row_security` was off, or the search path led elsewhere.

**Cause.** Nothing counts reloads, and the doubt after one spares queries that another value would only fail: see [reloads](reloads.md).

**Fix.** Namesakes of every kind now count, so the path can no longer lead to other rows unseen. A value that fails the query is still missed. The sound fix resets, at each reload, restart or switchover amid writes, every query with a bare table name or row security. That contradicts the tests that a switchover resets nobody. To do so for plain reloads alone is the next thing to try.

**Test.** `TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes`, and for the rest `TestAReloadConcernsThoseWhomAnotherSettingFails`, which is expected to fail.
