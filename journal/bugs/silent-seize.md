# Nodes on an earlier release's setup waited in silence

**Found by** a tester (a model) of upgrades.

**How it showed.** New nodes were started on the setup of 5b3f869. None became ready, and their logs ended at "node started".

**Cause.** Reading the lease worked, and taking it failed for want of a function. A node logs only the second failure in a row, and each read cleared the count.

**Fix.** If the database refuses to let a node take the lease, and neither has a history of this release, the node stops and says to run the setup.
Any other node warns from its second failure to take it, and keeps trying.

**Cost.** None.

**Test.** `TestANodeSaysWhyItCannotTakeTheLease`.
