# After a failed sync, the stand-in confirmed commits that a power cut lost

**How it showed.** The stand-in's thin disk filled, a sync failed, and it exited. With room made, it started, showed that commit, and confirmed three more. After a power cut its log had a hole before them, and it refused to start. Found by a tester (a model) of the operator's tools, with an ext4 image.

**Cause.** When a write to the disk fails, Linux keeps the pages for readers, marks them clean, and reports the error once. Recovery read the commit from those pages, and its sync had nothing to write. A node's log has the same code.

**Fix.** Recovery writes the last segment over itself before it syncs. The tester's case then kept all commits, twice.

**Cost.** Each start writes the last segment again, which is up to 16 MiB and one commit.

**Test.** `TestRecoveryStoresWhatAFailedSyncDropped`.
