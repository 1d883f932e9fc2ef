# A heartbeat inside a setting that came and went had the old answer

**Found by** `TestAccessIsTakenAndGivenBackBesideWrites`, once, under the guard "the time zone" just after a takeover.

**How it showed.** `ALTER DATABASE … SET TimeZone`, a write and `RESET` came within milliseconds. At a heartbeat between the first two, clients had the row that the other zone hides. The write was not delivered.

**Cause,** by reading. Both changes were over before the reader looked. If the row of settings has another version anyway, nothing shows whether it had another value meanwhile. So that doubt started only with the first commit that has rows, and heartbeats before it passed.

**First fix.** Before it passed commits, the reader took those that came during its look, and started the doubt at once if one of them had rows.
Without such a write a heartbeat still passed. Doubting without one was judged too dear.

**Fix.** A new version of a row of settings is doubted at once, for all who run under it. The stamp no longer has to hide such versions from the next reader.

Leaving the span's heartbeats out of the log would have reset nobody. But every reader must log the same commits, and the lease is renewed through them.

**Cost.** `ALTER DATABASE … SET` resets everyone on an idle database too, and `ALTER ROLE … SET` that role's subscriptions. Amid writes they already did.

**What stays as it was.** A reload has no position in the log, so one between writes resets nobody.

**Test.** `TestASettingThatCameAndWentIsDoubtedAtOnce` and `TestAReloadBetweenWritesDisturbsNobody` in `internal/follow/source/fence`.

## Roles' attributes had the same hole

Under a login that may not read `pg_authid`, the [doubt of roles' attributes](upstream-6.md) after an outage also started only if rows were written.
With `BYPASSRLS`, a heartbeat and `NOBYPASSRLS` while nobody watched, that heartbeat had the old result.

| Option | Verdict |
|---|---|
| Count every heartbeat as a write | Resets readers of tables with row security at each idle restart, since the new reader commits before it watches. |
| Look for gaps between the stream's positions | Checkpoints and page images make gaps too. |
| Look for gaps between the stream's transaction IDs | Misses a change back that got its ID before the heartbeat and committed after it. |
| Count ended transactions | Chosen. |

**Fix.** Each commit of Fanlight's own says how many transactions had ended on the server when it began: its snapshot's `xmax`, less those that were running.
The look's snapshot gives the same count. If Fanlight's own commits in the stream make up the difference from the span's first commit, nothing was changed back after any of them.
Otherwise the doubt starts at that first commit. The fence holds the span's commits until one past the look has come, so the verdict does not depend on how fast the stream is.
Before, a write that came late left the heartbeats ahead of it undoubted.

**What failed.** Taking the lease was not in the stream, so it looked like a stranger. It now sends a message too. It then still looked like one, because its `EXCEPTION` block takes a second ID.
`keep_control` now reports that ID, and only if the block succeeded: a fixed allowance would hide a real stranger where an event trigger refuses the comment.
Taking the second count at the tick, and not in the look's snapshot, would have missed a change back between the two.

**Cost.** One stranger after the span's first heartbeat is enough, be it a write to another database, a rollback or an automatic `ANALYZE`. Asking for one before the heartbeat too needs the count at the head,
which the log does not keep. A heartbeat of an earlier release has no count, and is doubted.

**The seal.** The count first had none, because the next reader must read it and a heartbeat's seal is one process's. So any login's lookalike message took the doubt away: in the span,
in the change back, or afterwards with a false count of subtransactions. A count now carries an HMAC under `--cluster-secret`, and the alternate secret's is accepted too.
A secret in the database was the other way, but dumps must read all of Fanlight's schema. It costs 33 bytes a heartbeat. Like the process's seal, it is open to whoever may read the log or logged parameters.

**Test.** `TestAnUnwatchedAttributeIsDoubtedWhereAHeartbeatCouldShowIt` in `internal/follow/source`, and `TestOnlyASharedSecretVouchesForATally`.
