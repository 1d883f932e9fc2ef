# Under load, a failover takes longer than the manual said

**How it showed.** With 16,000 users over TLS on four nodes of one core, a killed node's users were live after 2.1 to 3.1 s, and a paused one's after 5.0 s ([the runs](../handshakes-yield.md)).
The manual said half a second, and about 3 s. Found by a model that read the journal and the manual against the promises.

**Cause.** Those are the times after which a client leaves. A moved user then costs 0.71 ms, and each survivor gets 1,333 with half a core to spare. That alone is 1.9 s.

**Open.** [Spare links](../leaving-a-lost-node.md) end the timers and the handshakes, where nodes have files for them. [At the peak](../where-the-time-goes.md#on-many-machines) they do not, and a loss still takes 3 to 4 s, or 30 for a zone. [Dials that wait](../files-in-a-storm.md) no longer hold the files, which did not shorten that. A higher limit on files was not tried.

| Idea | Outcome |
|---|---|
| No second dial while a handshake is queued | Not built. The kernel of a paused node accepts connections too, so a client cannot tell that from a queue, and would wait 45 s for it. |
| Handshakes go ahead of deliveries | That is what made connected users late before. |
| The Go client keeps its TLS ticket after a handshake that it abandoned | Kept. It lost the ticket whenever its other dial won, and then paid for a full handshake. `TestOnlyARefusedHandshakeCostsTheTicket`. |

**Test.** `engine`'s `TestALostNodesUsersAreLiveWithinHalfASecond` gives each resume that measured cost on a simulated clock, and is expected to fail. It shows the queue, and would not notice a cheaper handshake.
