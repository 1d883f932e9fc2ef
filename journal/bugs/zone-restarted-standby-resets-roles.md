# A rolling restart reset the readers of row security

**Found by** a tester of partitions and failovers, under an owner's login: in 14 of 15 restarts of a follower and then the reader.

**Cause.** The reader swapped its warm standby for the last started node as soon as that was ready. That node had no lookout yet, so nobody had watched the roles when it took over.

**Fix.** A node says that it is `Cold` unless its lookout has watched since before its last commit, which is the very test of a takeover. While the standby is sound, a better one is first named the *understudy*:
it polls and warms up, and leaves the lease alone. It becomes the standby when it is no longer cold. A reader that is stopping waits up to 3 s for that, or for its only standby to warm up.

**Weighed.** The wait alone would leave a kill just after a swap. Naming both nodes standbys would let the cold one win the race.
The flag says cold and not warm, so that a node of an earlier release is named at once, as before, and needs no timeout.

**Cost.** One more connection for the few tenths of a second of a swap, within the three that are left for other nodes than the reader.

**Tests.** The simulation's `TestTheLeaseGoesToANodeThatHasWarmedUp` ends the reader at random moments after a restart, and `TestAReaderAwaitsItsOnlySuccessor` has two nodes.
