# Replacing the database password could stop the whole cluster

**Found by** a review of 5b3f869, by models.

**How it showed.** After `fanlight setup --engine-password`, the reader often closed its working stream before any node was restarted, and always at a
reload of the server's configuration.

**Cause.** A statement that found no idle session logged in again, and failed. A reload closed all pooled sessions.

**Fix.** A role has only one password, so the overlap is on the nodes' side. They are given the next one first, as `--alternate-db-password`, and a refused
login makes them go over to the other of the two.

A node without it keeps what it has. Heartbeats and the fence wait for an open session when a login's password is refused. At a reload, sessions are closed
only after a new login has not been refused.

**Cost.** A rotation takes two rolling restarts, and each node has one login refused. There is one more login at each reload. If the first restart is left
out, whatever needs a new login waits for the second: a lost stream, a takeover, `ALTER DATABASE … SET` and `ALTER ROLE … SET`.

**Test.** `TestANodeThatWasGivenTheNextPasswordLogsInWithEither` and `TestAReaderGoesOnAfterItsPasswordIsReplaced`.
