# The setup printed a URL that nodes could not use

**How it showed.** A space in an option became `+`, and a password with `#` or `?` ended up as the host. Options such as `keepalives_idle` were sent
to the server, which refused the login.

**Cause.** The URL was rebuilt with `net/url`, which splits it otherwise than libpq.

**Fix.** Only the login and the database are replaced, in the text as libpq splits it. libpq's options that pgx lacks and that do not say where to
connect are ignored.

**Test.** `TestThePrintedURLDiffersOnlyInItsLogin`.
