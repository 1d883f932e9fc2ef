# Following PostgreSQL's catalog from outside

Topic: Following PostgreSQL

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
description is read again if its own name changed, if its text mentions one that did, or if it [depends on one](bugs/postgres-2.md).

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

## What is left

- A change to a table's row in `pg_class` cannot be told from a revoked and restored grant. So `TRUNCATE` and `VACUUM FULL`
  reset its readers, as a new column did until [its updates were counted](harmless-migrations.md). An index, `VACUUM` and `ANALYZE` do not.
- A grave [without an OID](bugs/promises-2.md) can cause a second reset while a slot keeps it.

## Dumps and restores, case by case

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

- `pg_dump` needs no more grants than before, and its dump restores where Fanlight never ran, also with `--exclude-schema=fanlight`. A restore gives your default privileges for all schemas on Fanlight's objects too, until the nodes or the setup take them back. A trigger guards the control row meanwhile. Any other trigger there is dropped unfired, and an object of another role's in the schema is refused by name, as is a schema whose owner could not have run the setup.
  In the restored database, run `fanlight setup` before nodes follow it, or `fanlight setup --undo` to drop the publications. If it lacks both the schema and the publications or their comments, give the setup its options again.
- A dump names the nodes' role only if the setup had to grant it built-in functions or `CONNECT`, or if [an earlier release's grants](../CHANGELOG.md#upgrading) remain. On another server, first run
  `CREATE ROLE fanlight_<database> REPLICATION BYPASSRLS CONNECTION LIMIT 6` then, with the original database's name.
- To restore only a part of a dump into a database without Fanlight, give `--no-publications` with `--schema`, and `--exclude-schema=fanlight` with `--data-only`.
  For a whole restore, give that last option only to `pg_dump`. `pg_restore` would still create the schema, and with `--clean` fail to drop it.
- While a dump or any other snapshot stays open, heartbeats grow the control row's table by about 6 MB an hour (36,000 updates on PostgreSQL 18, with one node). `VACUUM` then makes that room free for reuse.
- Before you drop the login that ran the setup, `REASSIGN OWNED` to one that may publish your tables. Nodes then copy them again. That role needs `REPLICATION` unless it owns the database, and both that and `LOGIN` to run or undo the setup. `DROP OWNED` alone removes Fanlight's schema, and results stay stale until the setup has run again.
- Nodes follow a restore with `--clean` over the live database, or a restored database that takes over its name, with a reset. They publish nothing
  while `pg_restore` is connected, or the session that may have dropped the publications is still at work, which `status` then names. Restore as the login that ran the setup, or as a superuser, and give `--no-publications` with `--schema`. After
  another database's dump, as when you refresh staging, run the setup again.
- After a restore with `--no-acl`, nodes put back the schema's privileges, once no grant has come for 2 s. They wait up to 30 s for a connected session that has stopped among a dump's publications or grants.
- A restore does not take back `--leave-out`, `--setting`, `--fixed-setting`, `--accept` or `--uncapped-slot`. After another database's dump, this one's options hold, and what either leaves out stays out. `--clean --create` or a return to an earlier time does lose them, so nodes remember the first three on their disks, and put them back before they publish anything. The comment on the nodes' role has a copy, or without that role, the login's `search_path` for `template0`, which never applies. If both are gone, give them to the setup again.
- A script that truncates every table, Fanlight's included, does no harm. Nor does a restore of data alone.
- To restore a dump from under an earlier release over the live database, stop the nodes, run `DROP SCHEMA fanlight CASCADE`, restore, and run the setup. If you restore a dump of 0.2.0 without those steps, results are stale until the setup has run.
- A primary that comes back as a standby keeps its slot. The reader drops that if `--db` lists the server, or if a name led it to that IP address in the last day and the login is by SCRAM. Otherwise run this there, or the slot keeps
  log, and with `hot_standby_feedback` holds back `VACUUM` on the new primary. It also keeps that standby from synchronising slots:
  `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE starts_with(slot_name, 'fanlight_')`.
- A minor upgrade needs no step, and resets only [the few queries whose answers it changes](../docs/reference/functions.md#minor-releases). After an upgrade to a major release that nodes do not know, results stay stale, and their logs say `too new`.
- Before `pg_upgrade` from 17 or later, stop the nodes and drop their slot. They copy the tables again afterwards. If `--db` lists both servers, [name the one to follow](../docs/operations/cluster.md#fanlight-follow).

## Rare cases, as of 0.4.0

- Of the empty publications `fanlight_options_<n>`, the newest has the setup's options as its comment, where an older dump cannot replace them. The old ones stay, since `pg_restore --clean` expects them.
- An upgrade or an undo waits up to a minute for a dump that is reading definitions, and then fails and changes nothing.
- If nodes use the owner's login, the database does not enforce the limit on connections, and the login gets a `search_path` for `template0`, with a copy of the options.
- A former primary has no record of the promotion that replaced it, and a drill looks like a failover. So nodes follow a server only if no other listed host takes writes or refuses their login, and one of these holds:
  - It is the one that they followed before: the same host, system and timeline.
  - Every other host answers as its standby. One that receives no log must have reached its timeline.
  - Their server shut down cleanly, no node has seen it take writes since, and this one has all of its log.
  - You named it with `fanlight follow`.
- After `fanlight follow`, nodes pass over these, even if they take writes:
  - A server on an earlier timeline that they had followed, or that takes writes at the time.
  - The server that they left, if it is of another system, as after an upgrade.
  - Any other that takes writes at the time, until it restarts.
  - A host that refuses the login at the time, until it takes it again.
- A standby that is promoted for a drill during a clean stop of the primary is then the only primary, so nodes follow it. Results are stale about 2 s after the old one takes writes again, until you name one.
