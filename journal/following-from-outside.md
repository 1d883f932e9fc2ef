# Following PostgreSQL's catalog from outside

## Problem

The logical log has no DDL, grants, roles or settings. The first release put them there with four event
triggers, and read the physical log for what fires none ([role-changes.md](role-changes.md)). Each change
acted at its exact commit. Checks from outside showed the price:

- Event triggers and the physical log need a superuser, which no managed service gives.
- Every statement rebuilt the whole document inside the application's transaction. A migration took 194 to
  298 times as long, and `CREATE EXTENSION` over 310 times.
- One row lock for all DDL deadlocked migrations, and failed them under `REPEATABLE READ`.
- It still leaked: `REASSIGN OWNED` beside a waiting `DROP`, an edited publication, a reloaded setting.

No patch helps with the first, so the triggers went, and with them the exact step at a migration.

## Options

The first three rows are a prototype's figures, for a writer that forbade a row, wrote it and restored access.

| option | outcome |
|---|---|
| Compare a stamp of the catalogs' row versions before each batch. | 13 to 20% of forbidden rows leaked. A commit is decoded before it is visible, and a policy that is added and dropped leaves no version. |
| The same, waiting for visibility. | 14 to 80% for what is added and dropped. |
| Wait for the transaction's own lock, probe the session's caches, and count dead index entries. | None in 32,593 rounds. Chosen. |
| A trigger that only emits a message. | It needs a superuser, and misses roles. |
| Gaps in transaction IDs; statistics counters. | DDL can share a transaction with writes; counters lag by 10 s. |

## What we changed in the prototype

**New objects.** Its probe was a prepared statement that named each known object, so a new one fired nothing.
PostgreSQL forgets "no relation has this file" at *any* change to a relation, and every cached list at any change to
its catalog. Four look-ups therefore cover all relations, functions, operators and memberships, whatever their
number. Types, casts and the other small catalogs have no such cache and are read at each tick.

**Stamps by bare name**, since planning records the bare names that it looked up ([doubts.md](doubts.md)). A
description is read again if its own name changed, or if its text mentions one that did.

**The new catalog goes into the span's first commit**, not its last. Rows of the span then decode into it, by place
and not by name: two swapped names prove nothing. If columns both came and went, the table is copied again.

**Role attributes.** `pg_roles` has no version. Members of `pg_read_all_data` can read `pg_authid`, which has. For other
logins the next in line keeps a session with the probe, and takes over with it. Only if no session lasted do readers of
tables with policies get a reset.

**Two readers' logs.** They doubt different spans and copy different tables.

| option | why not |
|---|---|
| Repeat the catalog at each commit of a span. | Megabytes, and no help where one reader has marked a table and the other has not. |
| A node adopts its new upstream's catalog at the splice. | It could clear the mark of a table whose rows it has only half of. |
| Put each verdict into PostgreSQL's log, so that all readers agree. | "Nothing changed" would need a commit before every batch. |
| **Hash which reader added something to which commit.** A node whose chain differs fetches a checkpoint. | It costs a fetch, if a node is ahead of the new reader across a migration. |

That freed copies too: their rows are attached to commits in the reader, and no longer pass through PostgreSQL's log.

## Wrong guesses

- That a reload within 500 ms of the last tick was the only one. Two reloads around a write leaked in 4 of 5 rounds.
  Nothing counts reloads, so everyone is reset if a commit with rows lies between the last tick and the reload or restart.
  Resetting at every reload was simpler, but an edit of `pg_hba.conf` on a quiet database then cost a reset too.
- That graves need searching only when their number moves. A tick saw a constraint alive, and it was gone by the look:
  one leak in about 200 rounds.
- That a scan of the roles' name index during a look meant a used-up probe. Plain queries scan it too, and doubted
  for ever. A test now checks that describing hides nothing.
- That the planner would use the index being counted. A database can set `enable_indexscan = off`.
- That a renamed role shows as a name that came or went. Two can swap. A schema can be renamed onto the path and back,
  and a key can be dropped and added again around a duplicate.
- That a cheap test could rule out temporary tables and spare the look (2.3 ms in place of 5 to 9). It counted graves only in
  schemas that still exist, so a shadowing view in a schema that came and went leaked. We took it out again.
- That a stale sender only misprints. With a new enum label it fails, so any failure of it now turns to whole commits.

The leaks were found by tests written from the contract by someone who had not written the fence.

## Cost

`BenchmarkRound` on PostgreSQL 18, on a 32-core machine with a load average of 40 to 180. Commits wait for one round.

| round | 200 tables | 5,000 |
|---|---|---|
| nothing changed | 0.35 to 0.38 ms | 1.5 to 2.1 ms |
| a temporary table, with a whole look | 5 to 9 ms | 80 ms |
| a changed policy or function | 27 to 45 ms | 200 to 300 ms |

The quiet round grows with the tables because a new domain fires no probe, so `pg_type` is read. A floor under the OID
counter would bound that, and was not built.

From commit to client, with Tallyhouse's `slice` at 20,000 transactions a second (`history=1`, 1,000 users, one node, 10 s), in
alternate runs under a load average of 48 to 71:

| | p50 | p99 |
|---|---|---|
| triggers | 4.1, 2.5, 7.6 ms | 28, 13, 223 ms |
| the fence | 6.5, 3.7, 3.8 ms | 37, 26, 22 ms |

Nothing was wrong or reset. The noise is larger than the 1 ms that we allowed ourselves, so this does not show that we kept to it.

## Old graves

A grave lasts until the slot has passed it, up to 30 s. Until then it looked like a row that came and went, to a new fence and at
each false alarm. That was the `roles` reset that the checker could not explain: a membership was revoked at 284.6 s, and at 299.3 s a large
transaction that was open during a `GRANT` made the reader open its stream again. When a grave goes, it can also hide a new one from
a count. A test that vacuums between two ticks showed that for all six catalogs that are read.

| option | why not |
|---|---|
| Keep the number of graves for each key in the stamp. | A row that is not yet committed counts too, and no lock shows one for types, casts or functions. |
| Have the next in line watch with a session of its own. | It costs a connection, and helps neither after an outage nor at a false alarm. |
| Count only above the highest OID. | OIDs wrap around, and settings have none. |
| Search at every tick while there are graves. | A `pg_dump` would keep everyone in doubt for as long as it ran. |
| **Stamps list the OIDs that they have seen alive**, and one scan of the gaps shows whether any grave is another's. | Chosen for false alarms. Subtracting two counts would race. |
| **Ticks watch who keeps the graves**, and search only when that changes. | Chosen for hiding. It costs a query a tick while there are graves. |

The checker still saw that reset twice, for a membership that came and went between two looks, and so was never in a stamp. The session that is kept between
two fences, and by the next in line, now vouches that no membership has changed since the head.

Three things in PostgreSQL complicate the second. A slot shows its new horizon one disk write before it acts. A scan counts the entry that
it clears. And a session asks what may be cleared only once for each oldest transaction, so beside a long one a new session must do the clearing.

A test of temporary tables under writes found a reset that a quiet test never showed. A session's first one comes with a schema that others cannot see
yet, so it passed for a table of the same name in a schema that came and went.

## Reloads amid writes

Every reload under load reset everyone, and its survey of the zones held commits for half a second.

| option | why not |
|---|---|
| Trust a gap of a few milliseconds to hold only one reload. | It is a guess, and fails on a busy machine. |
| Read the files' times. | It needs a superuser, and they have whole seconds. |
| Reset only the subscriptions that have a step in the gap. | The engine would need a second kind of doubt, in replays too. |
| **Doubt the names through which any configuration could give other rows.** | Chosen. |

Most settings can only make a query fail, and a failure that lasts a millisecond was never reported without writes either. We left out
`request.jwt.claim.*`, since `auth.uid()` names it and every Supabase query would be reset.

Surveying every zone three days at a time is 21 million readings, so the quick survey stays, beside the fence, and a slow sweep follows it.
With one writer that never pauses, on a machine with a load of 30, the longest pause in a subscriber's steps was 21 ms with no upkeep, 16 to 28 ms with
autovacuum, `ANALYZE` or temporary tables, and 75 to 106 ms over five reloads (`TestUpkeepAmidWritesResetsNobody`, one or two runs each).

## Renamed built-ins

The planner's list has no OIDs, so it cannot show that two names were swapped. Refusing every built-in whose row was touched would refuse those
that an operator marks `LEAKPROOF`. So the fence has a list of OIDs and names, and the planner refuses both names. Each tick counts the graves
of built-in types and collations, for about 0.02 ms. The 900 collations that `initdb` imports would cost 0.09 ms more, and are left out.

## Ordinary commits need no list of locks

The fence added 1.6 ms to the median at `slice`. Each tick called `pg_lock_status`, which holds every partition of the lock table while it
scans that: 0.17 ms of a tick's 0.4 on an idle server with 700 connections allowed, a thousand times a second.

The list shows that a transaction has told all sessions what it changed. One that changed no catalog has nothing to tell, and the log shows
which those are. `pgoutput` gives the start and the end of each commit's record. The record carries the invalidations, so one under 66 bytes has none.
Such a commit need only be visible, which a snapshot answers. The locks are still listed for a longer record, as with several savepoints, and for a commit at the
very end of the log.

From reading a commit to passing it, the median went from 4.4 to 2.9 ms, in one run each on a busy host. On a quiet one it is 0.9 to 1.2 ms.

A snapshot also answers for short commits that arrive while the tick runs, so they need not wait for the next. That matters once a tick takes as long as the
pause between two reads.

| not built | why not |
|---|---|
| No tick at all while every transaction ID is accounted for by short records. | Under load some have always ended and not yet been read. |
| Tick just before each read of the log, so that the tick overlaps the sender's work. | By arithmetic it saves half a millisecond of the median and nothing of the tail, for a second way to answer for a commit. |
| Arrays in place of aggregates in the probes. | Starting the aggregates is at most a sixth of a tick, and the arrays would have to be sent. |

## Promotion

A failover slot and the existing search for the node's last commit were enough to keep every step. But the fence compared the times at which the configuration
was read, and a standby may have read its own earlier than the primary did. Its settings and zones would never have been described. Stamps now name the server's start and timeline.

A standby can keep a copy of the slot without being awaited, and may happen to have every commit. The search would prove that, but the outcome would be
luck, so such a promotion always starts a new history. The search still decides if the one that is promoted is not the one that was awaited.

## What is left

- A change to a table's row in `pg_class` cannot be told from a revoked and restored grant. So `TRUNCATE`, `VACUUM FULL` and a
  new column reset its readers.
- Partitions, settings and version 15's memberships have no OID of their own, and temporary tables leave graves with unknown ones. So their old graves still count.
- An imported collation is taken to be what its name says, even if a superuser has renamed or dropped it.
