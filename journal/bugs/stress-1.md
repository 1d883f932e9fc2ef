# One commit for many users took a node out of memory

**How it showed.** One insert of 4 MB into 4,000 users' lists took a node to 18 GiB, under a bound of 2 GiB.

**Cause.** What a commit's work kept was counted only at its end, and all users were halfway at once.

**Fix** (`window/admission.go`). Work counts what its set gains as it goes, and [waits in line](stress-2.md) past 64 KiB.
That alone left a peak of three times the bound: the waiters' partial rows come on top of it, and the rows of each refused user are garbage, by which the collector let the heap double.
So while a node is past its bound with a 64th of that in progress, the collector has a headroom of 20%. A node that is merely full keeps its usual pace.

**Cost.** A commit that really does not fit still ends queries with `53000`, and the node takes longer over it.

**Measured,** once each on four shared cores, with 1,500 users under a bound of 512 MiB. The line alone peaked at 1,670 MiB resident and took about 4 s. With the smaller headroom it was 1,008 MiB and about 7 s.

**Test.** `TestOneCommitForManyUsersStaysWithinTheNodesBound`.
