# Leaving a lost node at once

Topic: The cluster

**Problem.** A killed node's users waited up to 0.4 s at random, and then shook hands. A silent node's waited 2.8 s more, or 5.4 s if it [had said that it was busy](fair-shares.md#late-clients-made-their-node-later).
Those are timers, and shorter ones would cut every phone whose network stalls. A client cannot tell a silent node from a slow link. The node's peers can, since they hear it ten times a second.

**Choice.** A client keeps a spare link to a peer of its node, which warns it. The client leaves only if its own node then fails to answer too. With no spare, it opens one when a ping goes unanswered.
