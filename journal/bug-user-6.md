# Replacing the database password could stop the whole cluster

**How it showed.** After `fanlight setup --engine-password`, the reader often closed its working stream before any node was restarted, and always at a
reload of the server's configuration.

**Cause.** A statement that found no idle session logged in again, and failed. A reload closed all pooled sessions.

**Fix.** Heartbeats and the fence wait for an open session when a login's password is refused. At a reload, sessions are closed only after a new login
has worked.

**Cost.** One more login at each reload. A change by `ALTER DATABASE … SET` or `ALTER ROLE … SET` still needs a new session, and so stalls the reader
until it has the new password. New time zone files are not seen until then either.

**Test.** `TestAReaderGoesOnAfterItsPasswordIsReplaced`.

**Open.** Whatever needs a new login, such as a lost stream, waits for the restart (`TestAStreamOpensAfterThePasswordIsReplaced`). A role has only one password.
