# A run of bulk updates took a small node past its memory

**Found by** a model, as a lead: a node of 256 MiB reached 401, and one of 512 refused results of 1 MB.

**How it showed.** On PostgreSQL 18, with a `GOMEMLIMIT` of 256 MiB, five updates of 200,000 narrow rows gave a peak of 374 MiB. The heap was then full, so 6 of 15 results of 1 MB got `53000`.
A node of 512 MiB reached 463, and refused none of those, which were asked for one at a time.

**Cause.** Each commit counted for at most a quarter of the bound on replaced rows, so five stayed, of any size. The engine's list of a large commit's changes was not counted at all.

**Fix.** Only the first large commit within `--history` gets that discount. Later ones count in full, up to three quarters of the bound, so two stay. Their lists count too.

**Measured** once each, side by side for 12 s on three busy cores: before, four such updates gave a peak of 315 MiB, and 2 of 11 results were refused. After, three gave 255 MiB, and none of 8 was.

**Cost.** After a few such commits the history is shorter, so more clients that were away get `expired`.

**Left.** The reader's buffers do not shrink with the node, and the program's own pages take 48 MiB. Updates of wide rows took a node of 256 MiB to 261 before the fix, and were not run again.

**Test.** `TestBulkUpdatesCountForWhatTheyLeave`.
