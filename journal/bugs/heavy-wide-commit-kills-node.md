# One commit that reached 10,000 users killed the node

**Found by** a tester of heavy loads (a model), on real nodes.

**How it showed.** Each user watched their ten nearest jobs, on a node of 1,280 MiB. One transaction inserted 40,000 jobs. The node ran out of memory within half a minute, when at most 50 users had the commit.

**Cause.** A visit that proved long left the pool, and the next began. So 9,576 had begun and waited for memory, each with about 180 KB.

**Fix.** [Work needs a place before it begins](../places.md). A visit that finds none is set aside, and holds nothing.

**Cost.** A user for whom that commit is cheap now waits in turn with those for whom it is costly.

**Test.** `TestACrowdWaitsForTheDiskBeforeItBegins`, and the property tests with one place.
