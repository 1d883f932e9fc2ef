# A harmless change just before a restart or a failover reset its table's readers

**Found** by the recorder, first at [takeovers](record-work-mem-in-outage.md).

**Cause.** Updates are counted from a row's last place, which was trusted only on the same run of the same server.

**Fix.** It is trusted on any server that continues the stream. Replaying the log puts each version in the same place, and the slot must keep those from the head on in order to decode. Dead rows already rested on that.
Only the list of older versions that are surely kept is dropped. It costs nothing.

**Second fix.** Two updates during a takeover or an outage looked like a change that was undone, even if one transaction made both. So did any dead row. [The physical log](../the-trail.md) now tells a new reader which were.

**Still open.** A stamp from beyond the head may be from a log that was lost, so its places are not used. Two harmless changes in two transactions are [known-12](promises-8.md), and an outage only makes them likelier to share a look.

**Tests.** `TestUpdatesAreCountedAcrossACrash` replaces one that wanted the reset. `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo` has the second fix.
