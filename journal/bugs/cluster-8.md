# Idle connections stopped a node

**Showed.** With more idle connections to `--admin` or `--peer` than the node may have open files, it exited when its log needed a new segment.

**Cause.** Only the address for clients bounded its connections, and `EMFILE` was taken for a failed disk.

**Fix.** Both addresses are bounded. On the peer address, connections that have not finished their handshake may take a 64th of the limit, and the oldest is closed past that, so strangers cannot keep a peer out. The disk waits for a descriptor for up to 5 minutes, and counts as stalled meanwhile.

**Test.** `TestIdleStrangersAreClosedAndKeepNoPeerOut`, `TestADiskWaitsForAFileDescriptor`.
