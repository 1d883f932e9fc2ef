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
description is read again if its own name changed, if its text mentions one that did, or if it [depends on one](bug-postgres-2.md).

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
- A grave [without an OID](bug-promises-2.md) can cause a second reset while a slot keeps it.

## What the setup does in full

This is the detail that the manual leaves out, as it stood at commit 982cbe97.

| flag | does |
|---|---|
| `--db URL` | Names the database, with its owner's login or a superuser's. Later runs need the same login. |
| `--leave-out SCHEMA.TABLE,…` | [Never publishes](../docs/guide/publishing.md#which-tables-are-published) those tables. `*` stands for any text. A name matches letter for letter, and as SQL reads it, so `public.ApiKey` and `public."ApiKey"` both work. The setup lists what each part matches, and warns of one that matches nothing. It replaces the last list, and `''` clears that. The stand-in refuses it. |
| `--setting`, `--fixed-setting` | Say what subscribers have for [a custom setting](../docs/reference/settings.md). The setup lists the settings that still need one of them. |
| `--engine-password S` | Sets the engine role's password. Without it, the first run makes a random one, and later runs keep it and print a URL without it. |
| `--uncapped-slot` | Goes on though `max_slot_wal_keep_size` is unlimited and the setup cannot set it. It is for a service that bounds the log in its own way, and `status` then does not report it. |
| `--print` | Prints the SQL and runs nothing. If you run it yourself, also set the role's password and `max_slot_wal_keep_size`. |
| `--undo` | Removes everything in the next table, except the last three lines. Stop the nodes first. If objects of yours are in Fanlight's schema or depend on it, it names them and changes nothing. A role that has privileges in another database stays, without a login. If the schema is already gone, it finds the role only under the database's present name, and one with such privileges keeps its login, with a warning. With `--print`, prints that SQL. |

It locks none of your tables, and is safe to run again, also while nodes run. It needs version 15.14, 16.10, 17.6 or 18.0, or a later minor
release, because older ones can send outdated rows. Nodes check that too. It also needs `wal_level = logical`,
the encoding UTF8, a free replication slot and a free WAL sender. It refuses a schema, publication or role that has one of
the names below and is not its own.

| Fanlight adds | why |
|---|---|
| the role `fanlight_<database>` | Nodes log in as it. It has `REPLICATION`, `BYPASSRLS`, `pg_read_all_data` and a connection limit. It can write only Fanlight's control row, and have tables published. If built-in functions were revoked from `PUBLIC`, a superuser's setup grants them to it, so run that again after such a change. Treat its password as access to all data on the server, as with any replication role. |
| the schema `fanlight` | It holds the control row, and the functions that describe and publish your tables. Those that publish run as the login that ran the setup. The row's table is unlogged, so it reaches no standby and no publication. The sequence `fanlight.lease` and its comment keep the nodes' peer addresses and history across a crash. Any login can read both, for `pg_dump`. |
| the publications `fanlight` and `fanlight_by_index` | The second has the tables whose replica identity is `USING INDEX`, and the first has the rest. |
| the empty publications `fanlight_options_<n>` | The newest has the setup's options as its comment, where an older dump cannot replace them. Each change of options, and each rename of a table that is left out, adds one. The old ones stay, since `pg_restore --clean` expects them. |
| the slot `fanlight_<database>_<n>` | A node creates it. Each new copy of all tables takes the next number. A hash stands for a name of over 32 characters, or with any but small letters, digits and `_`. Nodes drop the slot that a renamed database leaves behind. |
| `REPLICA IDENTITY FULL` on published tables that have no replica identity | PostgreSQL would otherwise refuse your updates of them. It stays when the table gets a primary key, since Fanlight cannot tell whether you have asked for it since. `REPLICA IDENTITY DEFAULT` then saves log. The reader sets that itself only [where `FULL` fails your updates](../docs/guide/publishing.md#postgresqls-rules-for-a-published-table). |
| a search path without `"$user"` for the database | Only if you have a role named `fanlight`, whose tables would otherwise land in Fanlight's schema. If the setup cannot do that safely, it says what to run. Restart open sessions afterwards, and run the setup again if you make the role later, or restore a dump into another database. |
| `max_slot_wal_keep_size = 10GB` | Only if there was no limit, the server has no other slots and the login may set it. Otherwise the setup fails until you do. Run it again after `pg_upgrade` or a failover, which can lose the setting, as `status` then says. It keeps the disk from filling while all nodes are down. Past it, the nodes copy the tables again and subscribers get a reset. |
