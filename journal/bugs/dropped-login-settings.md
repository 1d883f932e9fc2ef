# A proxy dropped the login's settings

**Found by** a model that read the source of Neon's proxy, and imitated it. Of a login it passes on only `user`, `database`, `options`, `application_name` and `replication`.

**How it showed.** The replication connection got its styles only as parameters of the login, so the log came in the database's own. Under `DateStyle = 'SQL, DMY'`, 4 March became 3 April,
and `IntervalStyle = sql_standard` flipped a sign. The login's timeouts were lost too.

A pooler behind such a proxy went unnoticed, since we knew one only by its refusal of those parameters. Our `SET`s then stayed in sessions that the application shares: `row_security = off` and `search_path = pg_catalog` failed its queries.

**Cause.** A login was trusted to have what it had asked for.

| option | verdict |
|---|---|
| `SET` everything after the login | It gives right values, but is just what harms a pooler's sessions. And a paused node needs its timeouts from the first moment. |
| Send the settings in `options` | Needed. The proxy passes them on, and PgBouncer refuses them. But a pooler that is told to ignore `options` says nothing. |
| Compare the greeting's process id with `pg_backend_pid()` | A harmless proxy has ids of its own too. |
| Read the settings back | Needed. But the setup asks only for values that are the defaults, which a shared session has as well. |
| Also send and read back `fanlight.login`, which nobody else sets | Chosen, with the two above. |

**Fix.** `dburl.Parse` gives that check to every login of every command, and `dburl.SetAtLogin` adds a caller's settings to it. It runs before any statement that sets something.
A parameter of the same name in the URL is removed, since the server would prefer it to the options.

**Cost.** One round trip at each login. A pooler in session mode that drops `options` is refused too, though it might have served `bench`'s writers.

**Tests.** `proxy_test.go` in `source`, and `TestAURLOfAPoolerIsNamed`. Neon itself was not tried.
