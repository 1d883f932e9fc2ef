# A heartbeat inside a setting that came and went had the old answer

**Found by** `TestAccessIsTakenAndGivenBackBesideWrites`, once, under the guard "the time zone" just after a takeover.

**How it showed.** `ALTER DATABASE … SET TimeZone`, a write and `RESET` came within milliseconds. At a heartbeat between the first two, clients had the row that the other zone hides. The write was not delivered.

**Cause,** by reading. Both changes were over before the reader looked. If the row of settings has another version anyway, nothing shows whether it had another value meanwhile. So that doubt started only with the first commit that has rows, and heartbeats before it passed.

**Fix.** Before it passes commits, the reader takes those that came during its look. If one of them proves the doubt, that starts at once.

**Cost.** Such a doubt marks results stale from a few heartbeats earlier. It resets nobody else.

**Open.** If no rows are written in that time, or the write has yet to reach the reader, a heartbeat still passes with the answer from before and after the change. Doubting without a write would reset everyone at any `ALTER DATABASE … SET`, even on an idle database.
No row that is written under the other value is delivered.

**Test.** `TestASettingThatCameAndWentIsDoubtedAheadOfTheFirstWrite` in `internal/follow/source/fence`. Its part without a write is expected to fail.
