# A node on a restored copy joined the original's cluster

**Showed.** With the same cluster secret, a node for a restored dump served the original's rows as live, and could become its reader.

**Cause.** The copy has the original's lease, which names its nodes. Peers compared only the secret, and a follower never used its own URL.

**Fix.** Each process visits its own database once, on a connection that it closes at once, and names it by its OID and the server's start time. Statuses carry that name. Nothing but its place in line is taken from a peer until both have had the same name. Two such processes stay kin, and take a new name from the reader or with a proof of freshness, so a restart or a promotion makes no crowd of visits and no new history. Visits take turns: 50 simulated nodes that start together ask for at most 8 connections. `status` lists two readers as a problem.

The system identifier and the timeline would not do: a copy of the disk has both.

**Cost.** A node with peers waits about 0.3 s before its visit, and one that cannot reach the database at its start is not ready until it can. Two clones of one running machine's memory cannot be told apart.

**What failed.** Taking the new name only from the reader left out a node that was fed by a relay and had never known that reader. Taking it only with a proof left out one that knew the reader, which did not know it. With a URL that listed a standby before the primary, a restarted node visited the standby and never became ready, so logins now pass over standbys.

**Test.** `TestANodeOnACopyStaysOutOfTheOriginalsCluster`, `TestFiftyNodesOutlastARestartOfTheDatabaseWithinTheConnectionLimit`, `TestALoginPassesOverAStandby`.
