# In Kotlin, a write left the outbox before the rows had it

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** While a table was being copied, a finished job came back on its list for some seconds. By reading, a crash just after a write left saved rows without it and no write either, as in TypeScript.

**Cause.** One moment served three ends: the next write may go, this one stops showing, and the store forgets it.

**Fix.** They are apart now. The next goes at the receipt. The write shows until no open result stands still before it. The store takes it for done once rows with it are saved.
It then keeps it until the client has been live in that history for a minute, and [in another history it is due again](known-outbox-after-failover.md).

**Cost.** A crash within a second of a receipt has the write sent again, which its key makes harmless. Each write is saved twice, and none is sent while results are stale and a confirmed one is kept.

**Tests.** `TestAConfirmedWriteIsSentAgainInAnotherHistory` and `TestAWriteShowsUntilTheRowsHaveItAndIsKeptUntilTheSavedRowsDo`.
