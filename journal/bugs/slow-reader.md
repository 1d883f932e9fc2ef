# A reader with a slow link kept the lease

**How it showed.** A tester (a model) of the promises gave the reader a link of 0.5 MB/s under 2 MB/s of writes. From the database, the slot fell behind without
bound. To its peers, it dropped both healthy nodes from the roster. Either way every other node stayed stale.

**Cause.** Each reason to give way tested for no progress, and none for too little. Heartbeats and statuses are small, and got through.

**Fix.** The reader hands over when one of two things has held for 2 s. Its stream is 2 s behind its own best and slipping, while it mostly waits for bytes and
PostgreSQL's sender waits to write, in 11 of 12 probes. With one probe, busy cores passed for a slow link, and the needless takeovers cost steps, as another tester (a model) found.
Or most of the roster gets the log, has room for more, and is 2 s behind and slipping. A slow sender and a backlog that is draining are neither.
In the tester's two cases the healthy nodes were ready again within 8 s, with no reset.

**Cost.** Up to 12 queries a second while a stream slips. If every link is too slow, nodes hand over in vain, each after twice as long as before, up to 32 s.

**The rest (known-3)** was fixed later.

- The stand-in shows no waits of its sender. It now stamps each commit with the time of its sending, and its sender counts as waiting while commits take 250 ms longer to arrive than they can.
- In a first copy or a transaction of 64 MiB, the reader hands over if both ends wait and the link brings under 1 MiB/s, for 10 s and for half of that work's time. Each node does so once until the cluster has caught up.
  Without the floor, any bulk load that fills a good link would be handed round. Without the once, work on links that are all slow would never end.

**Test.** `TestAStreamKnowsThatItsLinkIsTooSlow`, `TestBusyCoresAreNoSlowLink`, `TestAReaderWithASlowLinkHandsOver` and `TestReadersGrowPatientIfEveryLinkIsSlow`.
For long work, `TestAFirstCopyKnowsThatItsLinkCrawls` and `TestEachReaderLeavesALargeTransactionOnceIfItsLinkCrawls`.
