# A client never resumed over a slow uplink

**How it showed.** With 100 kB of queries and an uplink of 20 kB/s, the Go client made 13 attempts in 50 s and stayed stale.

**Cause.** The node said nothing while it read the resumes, and the client's ping was behind them.

**Fix.** While their bytes arrive, the node sends an empty batch about twice a second, which every client of protocol 2 accepts. The 10 s for a resume count from its last progress.

**Cost.** None.

**Test.** `gateway`'s `TestANodeSpeaksWhileAResumeArrivesSlowly`.
