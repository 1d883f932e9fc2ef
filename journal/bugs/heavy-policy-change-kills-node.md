# A changed policy over a table on the disk killed the node

**Found by** a tester of heavy loads (a model), on real nodes.

**How it showed.** A policy was narrowed under 10,000 users, on a node of 1,280 MiB. It ran out of memory within a minute, when at most 22 users had the change.

**Cause.** A runner gives up its turn for each read of the disk. So all 10,000 read at once, each with two goroutines and a page, and each below the size at which memory is counted.

**Fix.** [Work needs a place before it begins](../places.md). A migration is a commit like any other there, and those whom it does not concern pass the crowd.

**Cost.** None that we found, beyond that of the places.

**Test.** `TestACrowdWaitsForTheDiskBeforeItBegins`.
