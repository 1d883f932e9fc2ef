# Two sides of a cut kept restarting the first copy

**How it showed.** A tester (a model) of partitions found it. With two of five nodes cut off from the rest, a first copy of over 10 s never ended.

**Cause.** The roster is empty during the copy, so any two starved nodes outnumbered its holder.

**Fix.** Nobody contests a holder that beats and has no roster. If the smaller side made the copy, a larger one that saw it being made starts its own, once.

**Weighed.** I first let the larger side take the lease as it was. It then waited for the smaller side's log, and that side took the lease back, without end. So it drops the history in the same statement.

**Cost.** If the smaller side wins the first lease, the tables are copied twice.

**Test.** `TestAFirstCopyEndsThoughTheNodesAreSplit`.
