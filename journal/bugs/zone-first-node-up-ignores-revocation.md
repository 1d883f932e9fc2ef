# The first node up served a revoked token

**How it showed.** A tester (a model) of partitions found it. A node was down for a revocation, and was the first to start after the others were killed. It answered the revoked token.

**Cause.** Only nodes had the list, and a node waited only for peers that were in touch.

**Fix.** The lease has the list, and a node is ready only within 2 s of having covered it. See [the design](../revocations-in-the-lease.md).

**Weighed.** A digest in the lease. That node could then serve nobody until a peer was back, and never if their disks were gone.

**Test.** `TestARevocationOutlastsAllTheNodesThatHadIt`.
