# Nodes of two releases accepted each other

**Showed.** In a rolling upgrade, a new node planned with an old reader's catalog and sent a row that PostgreSQL withholds.

**Cause.** The catalog and the batches had changed, and no version had.

**Fix.** The peer protocol, the lease and the header of a node's checkpoint have version 2. A new node stops, naming the upgrade's steps, if it sees a lease of format 1 beat. One that stands still for 3 s is taken, with a new history and the next slot. An older checkpoint counts as none, and stays on disk until it is replaced. An old node stops when it reads the new lease.

**Cost.** The upgrade stops all nodes, copies the tables again and resets every subscriber.

**Test.** `TestAnEarlierReleaseIsSucceededOnlyOnceItHasStopped`, `TestStrangersGetNothing`.
