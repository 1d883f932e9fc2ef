# Taking the connections out of `source`

Topic: Following PostgreSQL

**Problem.** `Source` had about 30 fields, and its `Open` wove all the login hooks together. Whoever changed copying or streaming had the limit on connections, the passwords and the pin in the same type.

**Now.** Three packages lie under it, and none of them knows of slots or copies:

| Package | Job |
|---|---|
| `choice` | Which listed server to follow, as a pure function of what each answered. `TestSimulation` runs it through random worlds. |
| `hosts` | Asks the servers, and keeps that choice. |
| `connect` | The pool, logins, settings, the limit on connections, seats and the pin. |

The first two came with [the fix for two writable servers](bugs/two-servers.md). `connect` is a move with no change of behaviour, which took eight fields off `Source`. `ration` became `limiter`, and a member's `standing` became `candidacy`.

**Not done.** Copying and streaming are still one package. A stream copies changed tables through its fence, so they call each other, and both were being rebuilt at the time.
The tests of `connect` stay in `source`, since most need a lease and a stream.

## Logins and their options, in full

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

`fanlight dev --db "$OWNER_URL" --empty` does steps 2 and 4 with three nodes on one machine. It refuses
a database that other nodes follow. If you ran step 2 yourself, it leaves that setup and its password
alone, and its nodes log in with your URL. Otherwise it undoes its setup at the end, unless you give `--dir`.
After a SIGKILL the setup and its slot stay, until `fanlight setup --undo`.
Without `--empty` it adds the demo's tables for good, so it then refuses a database that has tables of yours.
If you have a schema `auth` with no `auth.jwt()`, it leaves that alone, and policies read the claims with
`current_setting('request.jwt.claims', true)::jsonb`.

For TLS, add `?sslmode=verify-full&sslrootcert=ca.pem` to the URL, as for libpq, whose variables such as `PGSSLMODE` and `PGHOSTADDR` count too. Its options for keepalives, GSS, load balancing, `sslcompression` and `sslkeylogfile` are ignored.
Nodes read `sslrootcert`, `sslcert`, `sslkey` and a password from `passfile` or the service's file at each login, so those can be renewed while they run. A service's other settings count from their start.
Those that ask for security which Fanlight lacks are refused, also from the environment: `gssencmode=require`, `sslcrl`, `sslcrldir` and `requirepeer`.
So are logins by OAuth or SCRAM keys. Nodes must reach
the primary directly, because a connection pooler does not keep a session's settings. So must every other command. Each login sends its settings in `options` and reads them back,
so a pooler, or a proxy that changes them, gets an error that says so before anything is set.
While the server has no free connection, the reader keeps its open sessions, also through a reload. A takeover, a copy of a table, and a new default for the nodes' login of a [setting that bears on answers](../docs/reference/settings.md) then wait for a place.
If the URL lists several hosts, every command passes over the standbys and fails if two take writes. Nodes [follow one by a rule](../docs/operations/cluster.md#several-database-hosts).
