# A committed write was called lost after the clock was put forward

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** `Date.now` jumped by 5 s during a wait, while nodes were behind. The wait rejected with `lost`, and the write then showed.

**Cause.** `Freshness.covers` took both ages by whichever clock said more. That is safe for the proof, but made the call seem older.

**Fix.** The call's age is by the monotonic clock alone. So is the order of a call and a failover.

**Weighed.** Requiring the proof to be later by both clocks would hang a wait for as long as the clock was set back.

**Cost.** After a step forward, a wait may last until the next pong.

**Test.** "a clock that is put forward…" in `clients/js/test/receipts.test.ts`.
