# A restarted node stayed empty beside overloaded ones

**Found by** a tester of the system's limits (a model).

**How it showed.** Five nodes carried a load that took four to their limit. 45 s after one had restarted, it had 46 of its 1,000 clients.

**Cause.** Nodes advised only while half of their peers were calm. And shares left out the clients of overloaded nodes, so the empty one saw none to ask for.

**Fix.** [The receiver grants moves](../grants.md), whatever the state of the others, and every node with clients counts in the shares.

**Measured** with the tester's script on four nodes, once each: 655 clients after 45 s before, and 870 after 11 s now.

**Cost.** None was seen.

**Test.** `TestARestartedNodeFillsHoweverLateTheOthersAre`.
