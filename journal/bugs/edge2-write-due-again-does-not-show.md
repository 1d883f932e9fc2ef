# A write that was due again after a failover did not show

**Found by** a tester (a model) of [the fix that sends it again](known-outbox-after-failover.md). It is in no release.

**How it showed.** A finished job was open again after a restore, while its write was listed as waiting. A user would finish it a second time.

**Cause.** That fix left the guess ended on purpose, so that a write which had survived would not show over later changes. That overlooked a server that is not back yet.

**Fix.** In another history the guess is made anew, as for any write that has been sent. Saved rows count for that too, so it shows at a start with no signal.

**Cost.** A write that has survived lies over the rows until it is confirmed again.

**Test.** "a write that is due again shows…" in `clients/js/test/outbox-store.test.ts`.
