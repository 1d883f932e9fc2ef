# A node could crash when its connection for the log failed early

**Found** by repeated runs of `TestTheReaderGoesOnWhicheverConnectionIsLost` on busy cores. The race detector failed one.

**Cause.** When a write takes over 15 ms, as on a starved core, pgconn starts a reader in the background. When the connection then fails, it drains the socket from another goroutine, and does not wait for the first.
A `net.Conn` must allow that, but `pacedConn` has a buffer with no lock. No node was seen to crash of it, but the new test panicked in that buffer.

**Fix.** A mutex in its `Read`. The other wrappers of the database's sockets keep only atomic counts and a timer. It costs one uncontended lock for each read, which was not measured.

**Test.** `TestTwoGoroutinesDrainOneSocket`.
