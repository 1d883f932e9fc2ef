# A node that was far behind kept the lease

**Found by** a tester (a model) of the promises.

**How it showed.** One node had missed 200 MiB of log, and its link from its peers carried 2.5 MiB/s. After a restart of all nodes it won the lease. For 87 s no node
was ready and the slot stood still, though the other two were current. No row was wrong, and nothing was copied again.

**Cause.** The line for the lease ignores how far a node's log reaches. A reader gave way if it had no copy of the tables, but with an old copy it caught up from a peer, however long that took.

**Fix.** It gives way once it has read nothing from the slot for 3 s, if a fit peer could. It then stands at the back of the line until its log reaches the slot.
Without that, several such nodes handed the lease to each other.

The tester found a second fault behind that. A current node that had begun to follow such a reader got the parts of old transactions, never a batch, and waited for their end.
Parts now go only to a peer that is level with the sender.

**Cost.** Each such node that wins the lease still delays the others by about 4 s. In the tester's case, on busy cores, they were ready after 11 s.

**Test.** `TestNodesThatAreFarBehindLeaveTheLeaseToOthers`, in the simulation, and `TestOfferedParts`.
