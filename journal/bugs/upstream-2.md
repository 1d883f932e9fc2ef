# Older minor releases of PostgreSQL sent an enum's old label

**How it showed.** On 16.1 and 17.4, a transaction that was open while a label was renamed made the sender print the old label in all later rows,
which a policy then let through.

**Cause.** Before 15.13, 16.9 and 17.5 such a transaction leaves the sender's caches outdated. The next releases mend a stall that those brought.

**Fix.** The setup, and a node before each replication connection, refuse releases before 15.14, 16.10 and 17.6, and name the one to upgrade to. The
stronger lock that publishing took on them is gone.

**Cost.** Those servers must be upgraded.

**Test.** `TestOldReleasesAreToldWhatToUpgradeTo`.
