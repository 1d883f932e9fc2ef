# An upgraded node stranded the nodes that came up later

**How it showed.** A tester (a model) of the operator's tools found it. Amid an upgrade from 0.3.0, all nodes lost power. The new one came up first and dropped an unread column, so the others could never follow. A node that was away for 36 s was stranded too.

**Cause.** Whether an earlier release was about was a timer of 30 s in memory. [Starting it at each start](restart-strands-earlier-nodes.md) helped only machines that boot within that time.

**Fix.** The lease lists the nodes that may run an earlier release. An earlier reader drops that list, so a lease without one counts its whole roster. A node leaves the list once it is heard with a later format, or after 15 minutes of one term in which no such node was in touch.

**Weighed.** Keeping each roster member's format. The roster drops an absent node within 30 s.

**Cost.** If old nodes are removed and not upgraded, unread columns stay for 15 minutes. A cluster with no old node no longer waits 30 s after each start.

**Test.** `TestAReaderWaitsForNodesOfAnEarlierRelease`.
