# A reload that is undone can have failed a query unseen

**Found** by a tester. A row was delivered that existed only while `row_security` was off, or the search path led elsewhere.

**Cause.** Nothing counts reloads, and the doubt after one spares queries that another value would only fail: see [reloads](../reloads.md).

**Fix.** Namesakes of every kind now count, so the path can no longer lead to other rows unseen. A value that fails the query is still missed. The sound fix resets, at each reload, restart or switchover amid writes, every query with a bare table name or row security. That contradicts the tests that a switchover resets nobody.

**Second fix.** A plain reload amid writes now resets everyone if no reader saw it within a second, or if another followed before the look had read the settings. So a reload during an outage or a takeover costs that reset.
Doing so at every reload would reset everyone for each edit of `pg_hba.conf`. After a superuser's setup the limit is 0.2 s if the files' times show an edit. They are whole seconds, so they cannot show that an `ALTER SYSTEM` came before the last tick.

**Third fix.** A restart hid any reload, however long no reader had been there. Ticks cannot tell that time, since the reader may be a new process, but the log can.
A write from before the restart that came a second or more after the last heartbeat, or after the head, now resets everyone. So does a smart shutdown amid writes, for which nodes leave.

**Fourth fix.** A promotion hid any reload on the old primary. The rule for restarts would also have taken the new primary's first writes, which often come before the first heartbeat, and so reset everyone at most switchovers.
The fence did not know where the timeline forked. But a promoted server keeps that position in `pg_last_wal_replay_lsn()`, so the rule now takes the commits up to it, and of the later ones those that the new primary's last reload followed.

| Option | Outcome |
|---|---|
| Tell the two servers' commits apart by time | Their clocks differ, and nothing gives the time of a promotion. |
| Read the timeline's history | It takes a replication connection of its own, which nodes open only with several hosts in `--db`. |
| **Ask for the last replayed position** | One query at a promotion. It is NULL after a restart, whose own rule then covers those commits. |

With the node stopped, `row_security` was switched off on the old primary, a row written, the setting put back and the standby promoted. 0.3.0 delivered that row. Now the subscriber gets the reset `settings`.

**Cost.** Everyone is reset at a promotion that follows writes in an outage of all nodes, or in a smart shutdown. So they are if the new primary takes writes and then reloads before a reader reaches it, as a failover manager may have it do.
A plain switchover resets no more than before: the checks with three nodes, after a migration and at a distance of 80 ms pass.

**What is assumed.** Two reloads within a second can still hide a value that would have failed the query. That happened in 8 of 12 aimed tries, but a session that was open kept the old value too, and gave the same rows.
No forbidden row is shown. So the third assumption now says that. Pinning three settings for the database would also end it, and lost because it changes the application's database.

**Why no narrow fix exists,** by reasoning. A reload writes nothing to the log and takes no transaction ID. A session takes up only the files as they are at its next statement, and keeps only the time of that.
So an edit, a reload, a write, the old file and another reload can leave all that one plain reload leaves. A reader must treat both alike, and so either miss the first or reset everyone for the second.
A last search for a witness found none. The sender reports no changed setting while it streams, and `pg_settings` forgets a value's file once it is reset. The physical log has only the settings that take a restart, and `full_page_writes`.

Most of what the recorder counted under this name was [another bug](reload-counts-unreadable-namesake.md). `TestOtherHarmlessChangesDisturbNobody` is expected to fail for what is left.

**Test.** `TestADoubtOfTheServersSettingsSparesARelationWithoutNamesakes`, `TestAnUnwatchedReloadConcernsThoseWhomAnotherSettingFails`, `TestAWriteThatNoReaderAttendedBeforeARestartConcernsEveryone` and `TestAWriteThatNoReaderAttendedBeforeAPromotionConcernsEveryone`.
