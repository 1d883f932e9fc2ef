# A tab that was frozen while it sent stopped the outbox

**Found by** a tester (a model) of the TypeScript client, in Chromium.

**How it showed.** The tab in use was live, and sent nothing for 100 s.

**Cause.** Only the holder's own timers limited the sender's lock.

**Fix.** The holder says each second that it runs. A tab that has heard nothing for 4 s steals the lock, which only saves requests. The tester's case now takes 4 s.

**Weighed.** A fixed time would be either long, or send a slow upload twice.

**Cost.** A hidden tab whose timers are held back may send a write beside another tab, under the same key.

**Test.** "a tab that has stopped with the sender's lock…" in `clients/js/test/outbox-store.test.ts`, and `TestEachOfflineWriteCommitsOnceInOrderAsItsOwnUser`.
