# A rolling restart swamped the node that had just restarted

**Found by** a tester of the system's limits (a model).

**How it showed.** The second stop sent most of its users to the emptiest node, where their resumes waited for seconds.

**Cause.** Targets were drawn by their shortage alone, waiting resumes counted as no load, and a stop advised at least 250 clients a second.

**Fix.** A stopping node follows [its peers' grants](../grants.md). The empty node gets what it can take, and the rest goes to all. A client that finds no room gets advice again after a second, where it had to wait 20.

**Measured** with the tester's script on four nodes, and 9 s of resumes in place of 12. The worst second's p99 was 3.4 s before, with 399 stale marks. In two runs it is 0.18 and 0.20 s, with none.

**Cost.** Some clients move twice, since the empty node fills later. A node with a few hundred clients takes up to 3 s longer to stop.

**Tests.** `TestARollingRestartSwampsNobody`, `TestANodeTakesClientsOnlyAsFastAsItCanResumeThem` and `TestAStoppingNodeAdvisesAClientAgain`.
