# The slot stands still when half of the nodes are lost

**How it showed.** A model's audit of the docs found that this limit falls short of P8, by which no slow or dead node makes the primary keep log.
If half of the nodes or more are lost at once, the primary keeps the log of the next 5 to 30 s. Delivery goes on meanwhile.

**Cause.** The reader confirms only what a majority of the roster has synced. Without a majority it drops the lost nodes only once they have had time to take the lease.
[An earlier fix](promises-9.md) cut that from 30 s to about 5. It is longer after a stall of the database or a large transaction.

**Open: no rule keeps both promises.** One is P8. The other is that losing a minority, with its disks, costs no new copy and no reset. Take a reader with the nodes S that it still hears, and call the rest T. There are two pasts:

- In A, the nodes of T have lost power.
- In B, they run, and S is cut off from them. S is a minority, and its power will fail in a moment, as when a zone goes down in stages.

Until a node of T writes to the database, S gets the same messages in both, so any rule does the same in both. Suppose that it confirms a commit from that time.
The primary may then drop the commit, and only S has it. In B, T takes the lease and finds it nowhere, so it must copy the tables and reset everyone. So the slot stands still in A for as long as T might need to act in B.

No witness helps. The database is one already, and says only that T has not acted *yet*. A second slot that stays behind keeps the same log, which is what P8 forbids.
A store outside the nodes would do, but it is one more voter: with it, S is no longer half or less.

So only the length is a choice. T needs 1.5 s, or 10 s more amid long work, and the reader waits 5 s in place of 1.5 since a starved node is slower than its timers. That slack costs 3.5 s of log, about 30 MB at the peak.
With exactly half, T is no majority, so B needs a second fault. That case was tried:

A silent half is no majority, and never takes a lease that is beating. So a build let the reader confirm what the other half had synced, after 0.7 s of silence.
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
