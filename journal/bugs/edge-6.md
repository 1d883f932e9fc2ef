# Merged steps and resumes of one user stalled the others

**How it showed.** 3,000 merging subscriptions to one result held up a shard for 7 s. 4,000 resumes of one result held up another user's first result for 16 s.

**Cause.** Each subscription was diffed inside the shard's flush, or hashed, with no pause.

**Fix.** Subscriptions share a window's snapshots and the diff between them. A merged step of more than 16,384 cells is left to the scope's runner. Resumes, resets, moves and migrations pause after each subscription. The others now wait 0.0 and 0.1 s.

**Cost.** Such a merged step takes its user off the shard and back.

**Test.** `engine`'s `TestACostlyMergedStepIsMadeOnceAndOffTheShard` and `TestAResumeOfManySubscriptionsLetsOthersWork`.

**A snapshot kept the one that its diff led to,** so a slow merging client held every snapshot that a quick one had been sent since. The pointer is now weak: `TestAnOldSnapshotKeepsNoLaterOneAlive`.
