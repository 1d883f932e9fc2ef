# A reader with a slow link kept the lease

**How it showed.** A tester (a model) of the promises gave the reader a link of 0.5 MB/s under 2 MB/s of writes. From the database, the slot fell behind without
bound. To its peers, it dropped both healthy nodes from the roster. Either way every other node stayed stale.

**Cause.** Each reason to give way tested for no progress, and none for too little. Heartbeats and statuses are small, and got through.

**Fix.** The reader hands over when one of two things has held for 2 s. Its stream is 2 s behind its own best and slipping, while it mostly waits for bytes and
PostgreSQL's sender waits to write, in 11 of 12 probes. With one probe, busy cores passed for a slow link, and the needless takeovers cost steps, as another tester (a model) found.
Or most of the roster gets the log, has room for more, and is 2 s behind and slipping. A slow sender and a backlog that is draining are neither.
In the tester's two cases the healthy nodes were ready again within 8 s, with no reset.

**Cost.** Up to 12 queries a second while a stream slips. If every link is too slow, nodes hand over in vain, each after twice as long as before, up to 32 s.

**Open.** The stand-in shows no waits of its sender, so a slow link from it cannot be told from a slow stand-in, and only the link to peers is judged. That part of the first
test below is expected to fail. No link is judged during a first copy or a transaction of 64 MiB, since a takeover would start that work again.

**Test.** `TestAStreamKnowsThatItsLinkIsTooSlow`, `TestBusyCoresAreNoSlowLink`, `TestAReaderWithASlowLinkHandsOver` and `TestReadersGrowPatientIfEveryLinkIsSlow`.
