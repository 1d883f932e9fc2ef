# One large value took ten times its size

**Showed.** One text of 200 MiB took a node 1,673 MiB beyond the row.

**Cause.** It was copied about ten times between the socket and the tables. Several of the buffers were kept for reuse, and the collector came too late for the others.

**Fix.** Package `large`: a buffer of 16 MiB or more is made at its exact size, is given away in place of a copy, and is never kept. From 64 MiB the collector runs before each. A part's rows are pieces of its unpacked bytes. The same text now takes 383 MiB beyond the row, in one run on PostgreSQL 18.

**Cost.** A few collections for each value of 64 MiB or more.

**Test.** `TestAHugeValueIsCopiedNoMoreThanNeeded`.
