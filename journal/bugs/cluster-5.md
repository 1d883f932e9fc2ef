# A reader whose disk stalled kept the lease

**Showed.** With `fsync` and `pwrite` never returning on the reader, a large transaction stopped all three nodes, and with two nodes the slot stood still until it was lost.

**Cause.** The reader knew of trouble only from 256 MiB of unsynced log. Its heartbeats, which need no disk, renewed the lease.

**Fix.** `vfs.Watched` numbers the calls to the disk. A node whose oldest call lasts 5 s is stalled: it is unfit, `status` lists it, and as the reader it gives way, whatever it is reading or copying. So does a reader whose synced log is 5 s behind. A stalled follower no longer starts a large transaction again and again, each time with another blocked write.

**Cost.** A mutex for each call to the disk. A disk that takes 5 s to sync now costs a handover.

**Test.** `TestAReaderWhoseDiskStallsHoldsUpNobody`, `TestAReaderThatMakesNoProgressGivesWay`, `TestStallsAmidOtherFaults`.
