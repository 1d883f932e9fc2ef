# A failover just after the primary's restart copies all tables

**Found** in [a trial of the database's events](../database-events.md). The slot lacked its mark for 8 s.

**Cause.** Nodes are back before the standby, which tries every 5 s. The new stream took it for one that is down, and cleared the mark, so the standby dropped its copy of the slot.

**Fix.** A slot keeps its mark for 12 s if the standbys that are away have not been seen since about the server's start. A promoted server's former primary gets no such time.

**Cost.** After a restart, results are stale until the standby is back, or for 13 s.

**Test.** `TestTheSlotKeepsItsMarkThroughARestartOfThePrimary`.
