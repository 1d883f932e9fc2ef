# A confirmed write that a failover lost was gone with no word

**Found by** a model that read the manual against the promises.

**How it showed.** A write left the outbox once a node had seen it. With an asynchronous standby, a failover could lose it after that.

**Cause.** Nothing of it was kept. [The design](../outbox.md) had rejected a repeat, since later writes might be on the new primary by then.

**Fix.** A confirmed write stays in the store, marked with its history, until the client is live in that history a minute later. In another history it is due again, under its key and in its place. While such writes are kept and results are stale, no later one is sent. That is what keeps the order.

**Weighed.** Reporting the loss is not possible: a node answers `unknown` for any receipt from before its copy. Listing all recent writes as doubtful would bring dozens of false alarms for each true one.

**What is left.** The one write that is under way at the failover can reach the new primary before the repeats. Only the application's server could tell. Writes are not kept past a day or a full store, or past [a sign-out](device-next-users-sign-out-drops-kept-write.md) that comes before the news. A device can also [miss a failover without a copy](device-zone-loss-drops-confirmed-write.md).

**Cost.** Arguments stay on the device a minute longer. While no node can be reached, a write that follows a recent one waits, where the first used to go. With 1,000 writes waiting, the whole change of format took saving one from 3.9 and 4.2 ms to 7.9 and 6.3, and sending one from 20 and 19 ms to 39 and 28 (two runs each, on a fake node).

**Test.** "confirmed writes that a failover loses…" and, for what is left, "known bug: the write that is under way…" in `clients/js/test/outbox-store.test.ts`.
