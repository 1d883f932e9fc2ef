# A takeover amid a migration with a backfill passed the lease round the cluster

**How it showed.** A tester (a model) of the core found it. One transaction altered a table and inserted a million rows, and the reader was killed. Three healthy successors resigned in turn, and the next commit came after 22 s, against 6 s without the kill.

**Cause.** Each successor streamed the transaction early, found at its commit that it needs whole commits, and ended its stream. That counted as a link that brings no log, so it gave way to a node that had yet to find out.

**Fix.** A stream that ends for what the database sent, `source.ErrReopen`, counts as progress. So do the sender's failures at one place, which end in a new history after three.

**Cost.** None. The case then took 11 s in one run on a busy machine, and no reader gave way.

**Test.** `TestAReaderKeepsItsLeaseToOpenAStreamAgain`.
