# A sign-out erased a write that a failover had lost, and that the last sign-out had kept

**Found by** a tester of the outbox, in TypeScript. Kotlin had it by reading, for a client that had reached no node.

**How it showed.** Ann's sign-out said that one write was kept. Bob signed in and out, and it was gone.

**Cause.** That the write was due again was only derived, from the history of the client that had seen the failover. To any other client it looked confirmed.

**Fix.** The client that finds a write due again says so in the store.

**Weighed.** Clearing the confirmation is simpler, but loses its time. After a day the server may have forgotten the key, and would apply a write twice that the failover had spared.

**What is left.** A sign-out before the client has heard of the failover still erases the write, which is [listed](known-outbox-after-failover.md). Keeping all confirmed writes would leave their arguments on a shared device, and counting them as unsent would fail each sign-out that follows a write.

**Tests.** "no sign-out erases a write that is due again" in `clients/js/test/outbox-store.test.ts`, and `TestAConfirmedWriteIsSentAgainIfTheNextNodeLacksIt`.
