# A test took another server for its own

**Found by** a run of the fence's tests beside other programs. One failed with `schema "auth" already exists`, before it had made any.

**Cause,** by reading. Tests reserve ports only among themselves. Another program's PostgreSQL took one, and answered the question whether the test's server had started.

**Fix.** That is asked only once the server's own lock file names its process and a TCP address. A taken port now fails the start, and no statement reaches the other server.

**Test.** `TestAServerWhosePortIsTakenDoesNotPassForStarted`.
