# A node crashed as it went back to its own tables

**Found by** a model that ran `TestAccessIsTakenAndGivenBackBesideWrites` for 10,000 rounds on overloaded cores. No release had it.

**How it showed.** After an outage, a node set its tables aside to fetch a peer's, found no peer that had them, and ended with a nil pointer.

**Cause.** Each kind of feed is counted in a metric, and that kind has none. Only the simulation had run it, with a host of its own.

**Fix.** A kind without a metric is not counted.

**Cost.** None.

**Test.** `cluster`'s `TestANodeGoesBackToItsOwnTables`.
