# Nodes on a logical replica called every write lost

**Found by** a tester (a model) of receipts, before their release.

**How it showed.** The application wrote to a publisher, and nodes followed its subscriber. The result showed the row, and the wait gave `lost`. An outbox would have sent it again for ever.

**Cause.** A subscription passes no messages on. The ledger took the replicated commit to have no receipt, and compared the publisher's position with the subscriber's.

**Fix.** A replicated commit bears its origin's time, which is the receipt's clock too. A receipt that is not later than every such commit is `unknown`. A later one has not arrived, so `lost` is still true when it is said.

**The option that lost.** Counting each replicated commit as one that lacks receipts would move the ledger's floor. But that is a position, and the publisher's may be any number.

**Cost.** In a database that also takes a steady stream by replication, a write that is really lost is mostly `unknown`. One that was committed there is found as before.

**Test.** `TestWhatItCannotKnow`.
