# A new node that was first up threw the history away

**Showed.** After an outage of all three nodes, a new one without `--join` copied the tables again after 3 s, and every client was reset.

**Cause.** Any node that had no member of the roster in `--join` took itself for a new cluster.

**Fix.** It waits the full 30 s. The 3 s remain where the roster is one other node, where `--join` lists this node and none of the roster, and where the roster's nodes are heard to follow another database.

**Cost.** A new cluster with other addresses, on a database that an earlier cluster of several nodes used, may wait 30 s at its first start. It logs why.

**Test.** `TestANewNodeThatIsFirstUpWaitsForTheRoster`.
