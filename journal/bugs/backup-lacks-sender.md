# A backup can lack a WAL sender for a moment

**Open, and narrowed. Found by** the author of [the witness](../the-witness.md), as its cost.

**Cause.** The witness leaves two senders free, which `pg_basebackup` takes. It counted them once a second, so a standby that took one left too few until the next count.

**Fix.** While exactly two are free, it counts every 100 ms. That costs ten small queries a second, on such a server only.

**Weighed.** Leaving three free would close the case of one standby. But a server with the four free senders that the manual asks for would then have no witness, and pay for that at every commit.

**What remains.** Those 100 ms, and a second if more were free and several standbys come at once. PostgreSQL has no way to lend a sender that it may take back.

**Test.** `TestSendersAreCountedSoonerWhileOneMoreWouldLeaveABackupTooFew` checks only the pace.
