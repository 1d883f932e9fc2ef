# The users of a lost node killed the one that they resumed on

**Found by** a tester of heavy loads (a model), on real nodes.

**How it showed.** 10,000 users resumed on a node of 1,280 MiB, and each needed a few thousand cold rows. It served about 200, and ran out of memory after 90 s.

**Cause.** All began at once, since a resume gives up its turn for each read of the disk.

**Fix.** [Work needs a place before it begins](../places.md). An opening that must wait for the disk and finds none is given up, and begins again when it has one. Its page is not read unless that had begun.

**Cost.** Such a resume loses up to 2 ms of work. It still has a goroutine while it waits.

**Test.** `TestACrowdWaitsForTheDiskBeforeItBegins`.
