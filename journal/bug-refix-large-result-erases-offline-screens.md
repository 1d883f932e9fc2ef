# One large result erased all queries that were kept for offline use

**Found by** a tester (a model) of the client's fixes. It is in no release.

The first fix of [report-kept-queries-fail-open-one](bug-report-kept-queries-fail-open-one.md) made room at every `54000`, also for a result of over 10,000 rows, which no room helps. That entry has the fix and its tests.
