# A restart amid an upgrade left the nodes of 0.3.0 behind

**Found by** a tester (a model), who killed all of three nodes when one was upgraded. No release has this.

**How it showed.** The new node came back 12 s before the others. Both old nodes then stayed `behind`. Once the new one was killed,
nobody was served for 36 s, and then everyone got the reset `history`. No answer was wrong.

**Cause.** A reader [drops unread columns](../holding-columns.md#upgrades) once it has heard no earlier node for 30 s. One that had just started had heard none, and so did it at once.

**Fix.** A start counts as having heard one.

**Cost.** A lone node drops them 30 s after its upgrade. An old node that stays away for longer must still be upgraded before it can follow.
So must one that needs a checkpoint which only new nodes have. That happened in another such restart, where the old nodes' logs ended with an earlier reader's doubts.

**Test.** [A list in the lease](admin-upgraded-node-strands-the-rest.md) has replaced this fix, and has the test.
