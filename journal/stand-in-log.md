# The stand-in's log and its stream

Topic: The stand-in

## Problem

The delay that counts starts at the commit's timestamp. Between it and a node lie the sync, and the
encoding into pgoutput. A 40,000-row transaction takes 35 to 90 ms to apply to the tables, and nothing
may be streamed before it is synced.

All figures are from a shared 32-core machine that was busy.

## Stream after the sync, not after the apply

Syncing and applying are two stages. Streams read the log, so the commits behind a large one reach
the nodes while it is still being applied. The price is that a subscriber can hold a position that the
tables have not reached, so `fanlight.as_of` waits for it, and `pg_current_wal_lsn()` is the end of the synced log.

The stages alone, on ext4 with one-row commits:

| writers | commits/s | p50 | p99 |
|---|---|---|---|
| 1 | 5,094 | 0.18 ms | 0.47 ms |
| 32 | 55,712 | 0.53 ms | 1.3 ms |
| 200 | 200,454 | 0.93 ms | 2.6 ms |

## Encoding the large transaction

From its commit until the source had decoded it, under 20,000 tx/s, three transactions a run:

| option | load average | delays |
|---|---|---|
| decode and encode its records on every core, after the sync | 16 | 23, 27, 53 ms |
| | 51 | 105, 54, 68 ms |
| encode before the commit, and keep the bytes for 2 s | 36 | 10, 15, 16 ms |
| | 58 | 30, 23, 26 ms |

The first was built first, in the belief that the reader's decoding would hide the encoding. It did not: the sync was done
4 to 7 ms after the commit, and the last byte left at 31 to 92 ms, since the encoding competes with the apply for the
same cores. Encoding ahead holds the transaction's locks a little longer. It also left a simpler sender, because a
reader that is behind can be served by one core.

Putting pgoutput itself into the log was not tried. It would have added 8 MB to that sync, and recovery would have had to parse text.

## What sets the tail

For small commits the p99 of 10 ms was the disk: 4.5 ms for one sync at the p99, and 5.3 ms waiting for the one before.

A checkpoint shares that disk. Beside a 900 MB file that was synced every 8 MiB, a commit took 2.1 ms at the p90, weighted
by time. With a sync every 1 MiB it took 0.5 ms, and the file took 30% longer.

## Where a slot restarts

Encoding needs the catalog at the stream's position, which may be older than the checkpoint. Each slot
stores the catalog at its own restart position. That keeps records small and needs no history of catalogs.

## Directories of earlier releases, case by case

*From [the manual](../docs/reference/stand-in.md), as it stood at commit fe19db2b.*

A directory of any release opens with all its rows. The releases before 0.2.0 stored some different definitions alike, and let migrations
change what others meant. Nothing tells their definitions from those of 0.2.0. So at the first start, each one that may not mean what you wrote
is logged, and from then on gets `0A000` until you make it again, even if it was right. The error names it and says how.

| definition | is refused if | remedy |
|---|---|---|
| any stored expression or query | it may have lost parentheses, as `a OR b IN (false)` may if `b` is boolean, or it is too long to tell | make it again |
| the same | it calls a function that has an overload for as many arguments, or a built-in's name | make it again |
| view, or policy with a subquery | it has `USING`, `NATURAL JOIN`, a join with an alias or `ON true`, an alias that is a table's name, or a name that could not be tied to a table, as beside a function in `FROM` | `CREATE OR REPLACE VIEW`, or `ALTER POLICY` with all its conditions |
| function | it is from 4179e33 or has no parameters, and takes or returns a type that some domain is over | `CREATE OR REPLACE FUNCTION` |
| function | its body may have been `RETURN` or `BEGIN ATOMIC`, and takes text or names a table or a function | `CREATE OR REPLACE FUNCTION` |
| column in `ucs_basic` or `pg_c_utf8`, from before 0.2.0 | a query needs the case or class of its letters | `ALTER COLUMN … TYPE … COLLATE` |
| `NOINHERIT` role | it inherits from a role all the same | `GRANT` that role again |
| constraint that may be `NOT VALID` | a column's new type would break it | `VALIDATE CONSTRAINT`, or drop it and add it again |
| unique index over plain columns, from before 0.2.0 | `DROP INDEX` names it, since it may be a constraint's | `ALTER TABLE … DROP CONSTRAINT` |

A refused policy refuses the statements on its table that it applies to, so the owner can still read and write. A refused check, default or unique index refuses the writes that need it.
A table that `CREATE TABLE AS` made before 0.2.0 has plain columns, without the query's collations and domains. It stays as it is.

## Durability and replication, as built

*From [the manual](../docs/reference/stand-in.md), as it stood at commit fe19db2b.*

A commit is confirmed, visible and sent only after its log records are synced, whatever
`synchronous_commit` says. Commits that arrive together share the sync of the log, and one of its mark. Its timestamp is taken when
it gets its place in the log, before those. Recovery syncs what it reads before it serves.
If the disk fails or fills, the process exits, and the next start recovers.

Each commit is tried against the tables before it is logged, and one that does not fit fails by itself.
If recovery meets such a commit all the same, that was never confirmed. It is left out, and the slots
are dropped, so that nodes copy the tables again.

While a large transaction is applied to the tables, later commits are synced and streamed, and only
their confirmation waits. Those wait sooner that change the schema, truncate, have over 65,536 changes,
or update or delete rows without a primary key.

A checkpoint is written in the background once the log has grown by 256 MiB and by the size of the
last checkpoint, or on `CHECKPOINT`. Every file has a format version and checksums.

The commands are `IDENTIFY_SYSTEM`, `CREATE_REPLICATION_SLOT … [TEMPORARY] LOGICAL pgoutput`,
`DROP_REPLICATION_SLOT` and `START_REPLICATION`. The stream is `pgoutput` with text values, and
holds every table, whichever publication is named. With `messages 'true'`, a transaction's logical messages follow its changes. A new slot exports a snapshot for `SET TRANSACTION SNAPSHOT`.

With `streaming 'on'`, which nodes ask for, a large transaction is sent in blocks of 1,024 changes while it runs.
That holds for up to four at a time, and up to 64 MiB each. If one outgrows that, rolls back a block, truncates or
changes the schema, its blocks are aborted and it is sent whole at its commit.

In a transaction of 1,024 changes or more, an update sends only the key and the values that it changes.
The others are marked as unchanged. PostgreSQL uses that mark only for large values, so it sends a bulk
update in about twice the bytes.

A schema change arrives as an update of `fanlight.catalog`, at its place in the transaction. One that
rewrites a table arrives as a truncate, the new catalog and an insert of each row.

A slot retains the log after its `restart_lsn`, which follows `confirmed_flush_lsn` at once and reaches
the disk within a second. Past `--max-slot-mib` its `wal_status` becomes `lost`, its reader is
disconnected, and the log is freed.

### Speed

Before 0.2.0 it [held Tallyhouse's 20,000 transactions/s](earlier-measurements.md#the-stand-ins-speed) on 10 million rows. That build synced once for each batch of commits, and this one twice.

## Rare cases, as of 0.4.0

- Damage to the log before the checkpoint loses no commit. The files up to there are renamed to `*.damaged`, which you may delete, and slots that need them are lost.
- The file `synced` says how far commits were confirmed. An unfinished write past that is cut off with a warning, and kept in the file `cut-tail`.
- In a directory from before 0.2.0, a name that a migration captured without a trace stays captured, and a table from `CREATE TABLE AS` has plain columns.
