# A refusal at the role's limit opened a ninth connection

**Found by** a tester who recorded histories while followers restarted, and [by another in a partition](zone-refusal-opens-ninth-connection.md). It takes a login without a password.

**Cause.** Visiting nodes took the last of the role's six places, and the reader's check of its address was refused. To learn whether its own server had refused, it logged in for replication, which that limit does not hold back, with no seat.

**Fix.** An open session is asked first. If its server has all the sessions that the role may have, the refusal is its own. If not, and the refusal was for the role's limit, the visitor may have left, so an ordinary login is tried again.
The login for replication remains for a full server, where the role then has at most five sessions, and after 2 s of refusals that no count explains.

**Weighed.** A seat takes an ordinary login, which is just what is refused, and both seats are usually taken. Ignoring such refusals would keep the reader on a former primary for as long as other nodes fill the role's places on its successor.

**Left.** After a failover, `askFork` and `TimelineStart` log in for replication without a seat, at a server where no stream runs yet.

**Test.** `TestTheRolesOwnLimitIsToldWithoutAnotherSender`.
