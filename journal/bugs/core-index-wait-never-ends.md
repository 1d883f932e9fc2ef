# A subscription waited for good for an index that large commits kept cutting short

**Found by** a tester of the core (a model), on real nodes.

**How it showed.** A job updated 80,000 of 3 million cold rows every 8 s. A new subscription that needed an index got no result or error until the job stopped. The last release did not have this.

**Cause.** Each such commit patches the table, and a patch keeps only complete indexes. A read waits six times at most and then scans. But a start now gives up and begins again once the index is settled, which began that count again too.

**Fix.** A table remembers when its last two builds were cut short. For twice the time between those, reads start the build and scan without waiting for it.

**What failed.** We first counted the postponements of the waiting subscription, and let it scan after four. That answered in 44 s in one run, and not within 100 s in another, which we did not trace.
It would also have left the live result waiting a whole period at each patch. A refusal with a time to retry would never have been followed by an answer.

**Cost.** Each patch costs such a query a scan, and one of a table past the limit on rows fails with `54000`, as it did in the last release.
Letting a build outlast a patch would end that. It was not tried: the pass reads the old table's number, and the patch's changes would have to be applied to its runs.

**Test.** `TestAStartWhoseIndexIsNeverFinishedIsAnswered`.
