# URLs that psql takes were refused

**How it showed.** `bench --url … --db …` failed with `?keepalives=1`, which the other commands took. Every command failed with `ssl_min_protocol_version`. Testers (models) found those, and the fixer (a model) the rest:
`ssl_max_protocol_version`, `hostaddr` and `requiressl` failed alike, as an "unrecognized configuration parameter". `PGSSLMINPROTOCOLVERSION`, `PGSSLCRL`, `PGREQUIREPEER` and `PGGSSENCMODE=require` were ignored without a word.

**Cause.** The driver takes each option that it does not know for a setting of the server. Fanlight removed a list of harmless ones, and only at some of its logins.

**Fix.** Every command reads the URL through `internal/base/dburl`. It honours the limits on TLS versions, `hostaddr` and `requiressl`. It refuses by name what asks for security that the driver lacks, [as the docs list](../../docs/guide/postgres.md).

`PGHOSTADDR` and `PGREQUIRESSL` were missed at first, since the driver reads neither. Both count as in libpq, where the second yields to any `sslmode`. `dev` keeps the first from redirecting its own stand-in's URL.

**Cost.** A command now stops if its environment has `PGGSSENCMODE=require`, `PGSSLCRL` or `PGSSLCRLDIR` with TLS, or `PGREQUIREPEER` with a socket. It used to connect without that protection.

**Tests.** `TestLoginsGoAsWithLibpq` in `dburl`, and `TestBenchOnARunningClusterTakesLibpqsOptions` in `e2e`.
