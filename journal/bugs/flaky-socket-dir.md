# A test needed a temporary directory that every account may write in

**How it showed.** A model ran `TestDevTakesTheURLsThatSetupDoes` as root, with a `TMPDIR` of mode 755. PostgreSQL did not start: "could not create lock file".

**Cause.** The test was wrong. It put the server's Unix socket in `TMPDIR` itself, and under root the server runs as `nobody`.

**Fix.** It takes the directory from `pgtest.SocketDir`, as the source's tests of Unix sockets do. Its assertions are the same.

**Cost.** Nothing.

**Test.** The test itself, with such a `TMPDIR`.
