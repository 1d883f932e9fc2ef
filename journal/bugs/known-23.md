# A former primary stays live while its successor refuses the login

**Found by** a tester who tried the cost of [an earlier fix](refusing-host.md).

**Cause.** A host that refused counted as one that is down, so the recorded server was followed.

**Fix.** Such a host may be the primary, and nodes follow none until it answers or the operator names one. So it is with one that is full, or whose certificate is not trusted.
The reader's open session there answers for it, or a replaced password would stop the cluster. With `--db-fenced` a server that takes writes has no successor, so nothing changes.

**Cost.** A standby with a wrong `pg_hba.conf` takes one `fanlight follow`.

**The drill** is closed as no bug. A standby that is promoted during a clean stop is then the only primary, and is followed. That ends [when the old one is back](known-22.md).
`TestADrillDuringACleanStopIsStaleOnceThePrimaryIsBack` holds both for a client.

**Tests.** `TestAHostThatRefusesTheLoginMayBeThePrimary`, and three rows of `TestChoose`.
