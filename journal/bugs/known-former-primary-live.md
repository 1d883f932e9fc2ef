# A former primary stays live beside a successor that nodes cannot reach

**Open.** The guarantees assume that it does not happen, and it had no expected failure.

**How it shows.** A standby is promoted while the primary runs on, and `--db` neither lists it nor leads to it. Results stay live with the former primary's rows, and a wait for a write that the successor has calls it lost.

**The argument was checked again,** by a model that had not made it, and holds. All that the former primary learns of a promotion is that a standby's connection has ended, as it does when that standby is stopped.

| option | why not |
|---|---|
| Mark results stale when a standby leaves | Each restart of a replica would stop the cluster, and one that was removed would for good. |
| Do so only when a synchronous standby leaves | The primary then confirms no writes, so its rows are right unless there was a promotion. Its loss would stop reads too, and most failovers are to other standbys. |
| Ask a standby that has left whether it was promoted | The primary tells only a monitoring role its address, and never its port. Nodes would send their password to a host that the operator has not named. |

**Test.** `TestAFormerPrimaryProvesNothingBesideAnUnlistedSuccessor`, which is expected to fail.
