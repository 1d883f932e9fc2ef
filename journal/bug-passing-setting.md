# A heartbeat inside a setting that came and went had the old answer

**Found by** `TestAccessIsTakenAndGivenBackBesideWrites`, once, under the guard "the time zone" just after a takeover.

**How it showed.** `ALTER DATABASE … SET TimeZone`, a write and `RESET` came within milliseconds. At a heartbeat between the first two, clients had the row that the other zone hides. The write was not delivered.

**Cause,** by reading. Both changes were over before the reader looked. If the row of settings has another version anyway, nothing shows whether it had another value meanwhile. So that doubt started only with the first commit that has rows, and heartbeats before it passed.

**First fix.** Before it passed commits, the reader took those that came during its look, and started the doubt at once if one of them had rows.
Without such a write a heartbeat still passed. Doubting without one was judged too dear.

**Fix.** A new version of a row of settings is doubted at once, for all who run under it. The stamp no longer has to hide such versions from the next reader.

Leaving the span's heartbeats out of the log would have reset nobody. But every reader must log the same commits, and the lease is renewed through them.

**Cost.** `ALTER DATABASE … SET` resets everyone on an idle database too, and `ALTER ROLE … SET` that role's subscriptions. Amid writes they already did.

**What stays as it was.** A reload has no position in the log, so one between writes resets nobody. Under a login that may not read `pg_authid`, the
[doubt of roles' attributes](bug-upstream-6.md) after an outage also starts only if rows were written. Counting heartbeats there would reset readers of tables with row security at each idle restart.

**Test.** `TestASettingThatCameAndWentIsDoubtedAtOnce` and `TestAReloadBetweenWritesDisturbsNobody` in `internal/follow/source/fence`.
