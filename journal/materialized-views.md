# Materialized views

Topic: SQL and plans

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

## The problem

They were the largest cause of refusal among ordinary reads: 16 of 838 queries in [eight applications](eight-applications.md). No publication can hold one, so the log has none of their rows.

## Options

| option | verdict |
|---|---|
| Treat one as a plain view | Fresher than PostgreSQL, and so a wrong answer. It would also read its tables as another role. |
| Watch its file | A concurrent refresh keeps the file. |
| Watch its counts in the statistics | Those come late, and can be lost. |
| Watch the version of its row in `pg_class` | Chosen. |

We expected a concurrent refresh to leave no trace in the catalogs. But every refresh first marks the view as populated, and writes the row even if it already was. The fence
sees that as it does a migration. So a materialized view is a table whose `Publication` is that row's `xmin`. A new value already means that the log may lack rows: the table is
marked, its readers go stale, it is copied, and they rejoin with a reset. The nodes needed only another way to lock and read it, since `LOCK` and, before 18, `COPY` refuse one.

## A commit beside the refresh's own

At first a refresh counted from when its transaction told the other sessions. Its commit is in the log before that, and visible, and the stream leaves it out. So a later commit could pass with the old rows.
For the same reason a copy could end with the rows of a refresh that lay after it, or without those of one before it. We knew this by reading.

| option | verdict |
|---|---|
| Hold all commits while a refresh runs | It can run for minutes. |
| Ask whether a transaction has logged its commit | `pg_xact_status` says "in progress" until it is visible, and another role's wait events are hidden. |
| Mark the view while it is locked exclusively | Right, but its readers would be stale for all of a concurrent refresh, which is there to avoid that. |
| **Mark it once it is also locked for writing rows or building indexes** | Chosen. A refresh takes that lock after its query, and keeps it until it has told everyone. |

No step of a copy passes while a tick sees those locks.

## What it assumes

| assumption | kept by |
|---|---|
| Each refresh writes that row. This is how PostgreSQL is built, not a promise of its manual. | `TestMaterializedViewsFollowEachRefresh`, on each release that the suite runs on. With a constant version it fails. |
| From before its commit is logged until it has told the other sessions, a refresh holds an exclusive lock on the view and a weaker one. | `TestAMaterializedViewIsMarkedFromWhenItsRefreshCouldCommit` |
| Planning the copy runs no function of another role's. | `plans_safely`, asked again under the lock |

## What it costs

Each refresh copies the whole view and resets its readers, even if no row differs. A grant on it does too. Sending only the rows that differ, as a step, would need the commits after
the refresh held back until the copy ends, for everyone.

A refresh that is rolled back after its query can cause a copy too, as can a transaction that both drops and builds an index of the view.

While any such view is followed, every tick lists the locks and there is no [census](census.md), which on a busy stream had saved the primary about 0.3 core and a commit 0.7 ms. That was not measured again.
For all databases, a quiet tick beside 200 tables took 1.25, 1.14 and 1.13 ms without the question about those locks, and 1.16, 1.17 and 1.19 ms with it, in turns.

## Trying to break it

A copy takes a query, which also locks the view's indexes. `REINDEX` of one waited for the whole copy. A read now gives way to that as to any migration, in `TestAReadGivesWayToAMigrationAndNotToWriters`.
A plain `REFRESH` that met a copy of 500,000 rows waited for 17 to 64 ms, as a migration does.

In 30 s of 5,000 writes a second, two sessions refreshed one view 209 times while a third copied its value into a table. None of 31,688 results had the view behind that table or ahead of its source,
and a reader of the source alone got every step. [Random migrations](large-catalogs.md#trying-to-break-it) covered views on views, policies, savepoints and takeovers.
