# A counter beside a large value filled memory

**Found by** a review of 5b3f869, by models.

**Showed.** 2,000 updates of an integer in a row of 1 MiB took 2.7 GiB on every node, and again at each start.

**Cause.** Each version was a whole row, in the store and in the engine's log, for `--history`. Nothing bounded that by bytes.

**Fix.** A replaced row of over 16 KiB shares its unchanged large values with the version before (`value.SharedRow`), in the store and in the log's packed segments. The current row stays whole. Commits go to the engine every 16 MiB of rows, however small their batch, and large rows no longer share an array of changes that kept a thousand of them alive.

As a last resort, replaced rows may take a quarter of the memory that the node may use. Past that the history is shortened, with a warning. One commit counts for at most a quarter of that bound, so a huge one does not end the history by itself.

After 1,500 such updates the peak had risen by 218 MiB, in one run on PostgreSQL 18.

**Cost.** Reading an old version of such a row copies it. Under the last resort, clients can resume for less than `--history`.

**Test.** `TestVersionsShareALargeValue`, `TestOldCommitsShareALargeValue`, `TestASmallBatchOfLargeRowsIsPassedOnInPieces`, `TestTheHistoryIsShortenedOnlyWhenItOutgrowsItsBound`.

**The warning could say `kept=499782h`,** because it counted from a mark before the first commit, which has no time. It now counts from that commit: `TestAShortHistoryIsTimedFromItsFirstCommit`.

**Open.** The last resort breaks the promise of `--history`. `store`'s `TestTheHistoryIsKeptWhenReplacedRowsPassTheirBound` is expected to fail.
