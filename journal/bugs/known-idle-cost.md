# An idle cluster logged in every few seconds again

**Found by** measuring [the idle cluster](../idle-cluster.md) again. Its heartbeats were as few as before, 25 in 10 s, but it made 2 or 3 logins in that time, where one a minute is meant.

**Cause.** The reader keeps one spare session. Its chores run on timers, and often two fall into the same millisecond. The package `lender` then began a login at once for the second, and closed that session after a second's rest.

**Fix.** While the cluster is idle, a short question waits up to 100 ms for another's session before it logs in. With a client, nothing has changed.

**Measured.** Three nodes on PostgreSQL 18 then made no login in six of seven spans of 10 s, and 5.3 kB of log in each, which is 46 MB a day. In the seventh, 309 kB of other log woke the cluster.

**Weighed.** Keeping a third session would take a place from nodes that start. A delay at all times would slow heartbeats behind a slow chore.

**Cost.** An idle heartbeat can be 100 ms later, of the 500 that its lease allows.

**By design.** On saturated cores, a peer's statuses are at times 250 ms apart, and each such gap wakes the cluster for 5 s. Beside two test suites it wrote 129 MB a day.

**Test.** `TestAQuestionWaitsForAnothersSessionOnlyForTheDelayOfLogins`.
