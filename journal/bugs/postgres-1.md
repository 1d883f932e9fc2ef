# Maintenance of the catalogs hung or failed beside a node (postgres-1, 7 and 15)

**How it showed.** `VACUUM FULL` never ended, and the whole database queued behind it. `REINDEX SYSTEM` died of deadlocks.
Dropping a type during a look ended the stream, which reset readers of unrelated tables under an owner's login.

**Cause.** A look held locks on the catalogs while it waited for a second connection, which was queued behind the
application. PostgreSQL cannot see that cycle, and the sessions had no timeouts. Any failed statement ended the fence and its session.

**Fix.** A look ends its transaction before it waits for anything else, and before it builds the catalog. Pooled sessions wait
100 ms for a lock, and the server ends one that stalls for 5 s in a transaction. A tick or a look that fails is rolled back,
and its alarm is added to the next. The roles' probes are a statement of their own, so a tick that gives up has not used them.
Defaults and domain checks are printed through `fanlight.printed`.

**Cost.** One more statement in each tick's round trip. No commit passes while the application holds a catalog.

**Tests.** `source/maintenance_test.go`, `source/fence/retry_test.go`.
