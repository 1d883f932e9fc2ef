# One visitor's steady cost made others 10 s late

**Found** by a tester of the engine. Its query took a few milliseconds at each of many commits.

**Cause.** Strangers parted only if a single commit took 250 ms.

**Fix.** The scope adds its commits' time up in a leaky bucket, and parts them after the commit that fills it. A command would wait for the backlog.

**Cost.** A busy node can fill the bucket too. Each visitor then computes its windows once more.

**Test.** `TestVisitorsPartWhenManyQuickCommitsAddUp`.
