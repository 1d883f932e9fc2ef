# The slot stands still when half of the nodes are lost

**How it showed.** A model's audit of the docs found that this limit falls short of P8, by which no slow or dead node makes the primary keep log.
If half of the nodes or more are lost at once, the primary keeps the log of the next 5 to 30 s. Delivery goes on meanwhile.

**Cause.** The reader confirms only what a majority of the roster has synced. Without a majority it drops the lost nodes only once they have had time to take the lease.
[An earlier fix](promises-9.md) cut that from 30 s to about 5. It is longer after a stall of the database or a large transaction.

**Open.** No safe fix removes the wait. A reader cannot tell lost nodes from nodes that it is cut off from, until they fail to take the lease.
If it confirmed at once, a majority that took over would find that the slot has let go of commits which only the former reader holds.
That one fault would then cost a new copy, and a reset of every subscriber. Nor does a closed port settle it at once, since that node may be restarting, and the reader may be the next to fail.

**Tried: confirming with exactly half.** A silent half is no majority, and never takes a lease that is beating. So a build let the reader confirm what the other half had synced, after 0.7 s of silence.
That needs the simulation's `checkConfirm` to accept half of the roster. With it, 300 seeds passed, and so did the test below. Then half of the nodes were paused for 2 s, and the reader lost power as they woke:

| Nodes | Rule | The slot's age | The others are fresh after | New copy |
|---|---|---|---|---|
| 2 | majority | 2.2 s | 2.6 s | no |
| 2 | half | 0.1 s | 33 s | yes |
| 4 | majority | 2.2 s | 2.0 s | no |
| 4 | half | 0.3 s | 2.0 s | no |

With two nodes, saving about 4 s of log turns a short pause and one loss into an outage and a copy, so that was not kept. With four or more, two disks still hold each confirmed commit, and the rule looks
sound. It weakens a check of the simulation, so it needs a second reviewer, and it does nothing for the loss of more than half.
It was weighed again for 0.3.0 and left out: it saves 4 s of log in one case, and would let a split into halves and then the reader's loss start a new history.

**Test.** `TestTheSlotKeepsMovingWhenHalfOfTheNodesAreLost` in the simulation is expected to fail. `TestTheSlotWaitsForNoSilentHalf` bounds the wait,
and `TestAReaderThatIsCutOffLeavesTheLogToALateMajority` shows what it protects.
