# A reload that is undone can have failed a query unseen

**Found** by a tester. A row was delivered that existed only while `row_security` was off, or the search path led elsewhere.

**Cause.** Nothing counts reloads, and the doubt after one spares queries that another value would only fail: see [reloads](reloads.md).

**Fix.** Namesakes of every kind now count, so the path can no longer lead to other rows unseen. A value that fails the query is still missed. The sound fix resets, at each reload, restart or switchover amid writes, every query with a bare table name or row security. That contradicts the tests that a switchover resets nobody.

**Second fix.** A plain reload amid writes now resets everyone if no reader saw it within a second, or if another followed before the look had read the settings. So a reload during an outage or a takeover costs that reset.
Doing so at every reload would reset everyone for each edit of `pg_hba.conf`. After a superuser's setup the limit is 0.2 s if the files' times show an edit. They are whole seconds, so they cannot show that an `ALTER SYSTEM` came before the last tick.

**Still open.** Two reloads between two ticks that are closer than that, and any that the reader misses before a restart or a promotion.

**Why no narrow fix exists,** by reasoning. A reload writes nothing to the log and takes no transaction ID. A session takes up only the files as they are at its next statement, and keeps only the time of that.
So an edit, a reload, a write, the old file and another reload can leave all that one plain reload leaves. A reader must treat both alike, and so either miss the first or reset everyone for the second.

**Test.** `TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes`, `TestAnUnwatchedReloadConcernsThoseWhomAnotherSettingFails`, and for the rest `TestAReloadConcernsThoseWhomAnotherSettingFails`, which is expected to fail.
