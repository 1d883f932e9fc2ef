# A reload that is undone can have failed a query unseen

**Found** by a tester. A row was delivered that existed only while `row_security` was off, or the search path led elsewhere.

**Cause.** Nothing counts reloads, and the doubt after one spares queries that another value would only fail: see [reloads](../reloads.md).

**Fix.** Namesakes of every kind now count, so the path can no longer lead to other rows unseen. A value that fails the query is still missed. The sound fix resets, at each reload, restart or switchover amid writes, every query with a bare table name or row security. That contradicts the tests that a switchover resets nobody.

**Second fix.** A plain reload amid writes now resets everyone if no reader saw it within a second, or if another followed before the look had read the settings. So a reload during an outage or a takeover costs that reset.
Doing so at every reload would reset everyone for each edit of `pg_hba.conf`. After a superuser's setup the limit is 0.2 s if the files' times show an edit. They are whole seconds, so they cannot show that an `ALTER SYSTEM` came before the last tick.

**Third fix.** A restart hid any reload, however long no reader had been there. Ticks cannot tell that time, since the reader may be a new process, but the log can.
A write from before the restart that came a second or more after the last heartbeat, or after the head, now resets everyone. So does a smart shutdown amid writes, for which nodes leave.

**Still open.** Two reloads between two ticks that are closer than that, and any that the reader misses before a promotion.
There the same rule would also take the new primary's first writes, which often come before the first heartbeat, and so reset everyone at most switchovers. The fence does not know where the timeline forked.

**Why no narrow fix exists,** by reasoning. A reload writes nothing to the log and takes no transaction ID. A session takes up only the files as they are at its next statement, and keeps only the time of that.
So an edit, a reload, a write, the old file and another reload can leave all that one plain reload leaves. A reader must treat both alike, and so either miss the first or reset everyone for the second.
A last search for a witness found none. The sender reports no changed setting while it streams, and `pg_settings` forgets a value's file once it is reset. The physical log has only the settings that take a restart, and `full_page_writes`.

**Test.** `TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes`, `TestAnUnwatchedReloadConcernsThoseWhomAnotherSettingFails`, `TestAWriteThatNoReaderAttendedBeforeARestartConcernsEveryone`, and for the rest `TestAReloadConcernsThoseWhomAnotherSettingFails`, which is expected to fail.
