# Tables that wait to be published

Topic: Following PostgreSQL

**Problem.** Publishing a table takes its `SHARE UPDATE EXCLUSIVE` lock, which autovacuum holds while it works. The reader queued for 20 ms at most, and
PostgreSQL cancels an autovacuum only for a waiter that reaches `deadlock_timeout`. So a table of 3 million rows under a slowed autovacuum had no result
in 60 s, and `status` said "All is well". It said the same of a new partition without a key that overlapping queries kept busy.

## Autovacuum

| Option | Outcome |
|---|---|
| Raise the lock timeout of all publishing | Not built. Behind DDL or an index build the reader would reach the deadlock check, and a wait for `ACCESS EXCLUSIVE` stops the application's queries. |
| `pg_cancel_backend` | Not built. It takes a superuser, or a role that only version 18 has, and would also hit a vacuum against wraparound. |
| Wait past `deadlock_timeout`, only behind autovacuum, and only for its own lock mode | Chosen. |

`fanlight.interrupt_autovacuum` waits, and commits at once. The next pass publishes as usual, also a table that needs the exclusive lock. Whatever conflicts with
the request conflicts with the vacuum too, so nobody waits who did not already. The function holds no other lock meanwhile, so it closes no cycle.
A login that may set `deadlock_timeout` waits 10 ms instead.

- Without `pg_read_all_stats` a session's type is hidden. But autovacuum is the only holder of a table's lock that has no `usesysid`.
- The wait runs beside the publisher, whose repairs end failures of the application's updates and cannot stand still for a second.
- The wait has a snapshot, so `CREATE INDEX CONCURRENTLY` on any table waited for it. A tester (a model) made one fail with a `lock_timeout` of 500 ms. A function cannot wait without a snapshot, and the nodes' role may not lock
  the table itself. So the reader looks every 50 ms, and ends the wait if a session waits for it. Five such builds then took 55 to 115 ms. That counts as no attempt.
- The first copy waits for it, since a table that is copied later takes several times as long.
- A table gets three attempts from each reader. Otherwise one that stays unpublished for another reason would never be vacuumed.
- The wait is at most 10 s. With a longer `deadlock_timeout`, or against wraparound, the vacuum stays and is named.

**Measured** once on two cores, with 3 million rows and a superuser's setup: the first result came after 4.2 s without autovacuum, and 4.6 s with it.

## Naming the cause

The publisher and the copier could each report their own waits. Instead one onlooker takes the catalog's marks, which are what make results stale, and reads
`pg_locks` for those tables. So a wait that neither foresaw is still named, and nothing is asked while no table is marked. No answer depends on it.
A writer counts only if it was there at the first look after the mark, so one that began within that second can be blamed for a copy that is simply long.

**Not done.** A busy partition without a key still leaves its parent's readers stale until the remedy is run.

**Tests.** `source/waits_test.go`.

## The locks that publishing takes

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

| rule | what to do |
|---|---|
| Adding or dropping a table takes its `SHARE UPDATE EXCLUSIVE` lock, for which only DDL and `VACUUM` wait. Setting the replica identity takes `ACCESS EXCLUSIVE`, which can cancel a standby's query on that table. Before 18 it can fail a `GRANT` on that table in the same millisecond, so there it waits until the table has not been altered for a second. | Nothing. The reader holds those locks for milliseconds, queues for one for at most 20 ms, and tries again later. It does not queue behind a dump. Behind autovacuum it waits until PostgreSQL cancels that, at most three times for a table. Your own `VACUUM`, one against wraparound, or a dump or overlapping queries on a table without a key, delay that table's results, and [`status` says so](../docs/operations/monitoring.md#fanlight-status). After 2 minutes of such queries, subscriptions get `55000`. Create a table or partition that has no key with `REPLICA IDENTITY FULL`, in one transaction. |
