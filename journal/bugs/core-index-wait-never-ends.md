# A subscription waited for good for an index that large commits kept cutting short

**Found by** a tester of the core (a model), on real nodes.

**How it showed.** A job updated 80,000 of 3 million cold rows every 8 s. A new subscription that needed an index got no result or error until the job stopped. The last release did not have this.

**Cause.** Each such commit patches the table, and a patch keeps only complete indexes. A read waits six times at most and then scans. But a start now gives up and begins again once the index is settled, which began that count again too.

**Fix.** The waiting subscription counts its postponements. After four it starts as it did before there were any: its read waits for one more build, and then scans.
A refusal with a time to retry would never have been followed by an answer.

**Cost.** The answer takes five of the job's commits and a scan, and each later patch costs another wait and scan.
Letting a build outlast a patch would end that. It was not tried: the pass reads the old table's number, and the patch's changes would have to be applied to its runs.

**Test.** `TestAStartWhoseIndexIsNeverFinishedIsAnswered`.
