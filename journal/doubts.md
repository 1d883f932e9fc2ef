# Holding back only what a change of the catalog touches

Topic: Following PostgreSQL

## Problem

A reader that watches PostgreSQL from outside learns only that the catalog may have changed somewhere in a
span of commits. The contract lets dependent subscriptions lose that span, and says that all others keep
every step. The engine had two tools, and neither fitted:

- A doubt about a role stopped whole connections until it ended. Every migration will now bring a doubt,
  and a lock can keep it open for minutes.
- Every new catalog took every user off the shards and bound every subscription again. A span brings at
  least two catalogs.

## What a subscription depends on

| option | why not |
|---|---|
| the tables in its plan | Misses views, functions, roles and anything that was folded away. A failed planning has no plan. |
| the OIDs that planning found | Misses what it did not find. A new table earlier on the path, or a new overload, changes the answer. |
| planning under the catalogs at both ends, and comparing | A policy that was added and dropped inside the span is in neither. It also costs a planning for each query. |
| **the bare names and roles that planning looked up, found or not** | |

Planning is a function of its look-ups. If the real catalog differs from the logged one only by names that
were never asked for, it takes the same path under both. Inherited roles, view owners and definers need no
rule of their own, because `Authority` looks them up. Names have no schema and no kind, so a table `count`
costs a reset for queries that call `count`. That is the price of a reader that need not know how names resolve. Relations have since been [narrowed](harmless-migrations.md).

The binder was being rewritten at the same time, so the record is kept by the catalog's own methods. One test
reads the planner's source and fails on a direct use of a field with names. Another plans each query of the
answer files again, under a catalog stripped of all that was not recorded. `Differences` walks the struct by
reflection, so a new field doubts by name or doubts everyone, and is never ignored.

## One way to wait

A doubt now parks a subscription as a table's copy does. The only difference is when the client hears of it.
Marking at once would flash "stale" at every migration, for a span of a few milliseconds. So the mark is added
to the first step or progress record inside the span, and a short span shows as one reset.

**Wrong guess:** that "parked" follows from the catalog alone, so a resume needs no more. It follows from the
*log*, and two readers may doubt different commits. A client that was marked stale on one node could resume on
a node that never doubted. Its hash might match, and it would stay stale for ever, or reject the next update.
Protocol 2 has no field for that in a resume, but both clients take a new cursor at any time. So a stale
item comes with a cursor that says so. The reverse case is marked stale by the second node.

## Cost

The shard compares the two catalogs once, asks each subscription's record, and releases only the users that are
touched. A table of verdicts for each plan was dropped before it was measured: remembered for replays, it would
grow with migrations times distinct query texts. Two small sets meet as fast.

`BenchmarkUnrelatedMigration`, with 10,000 users, 30,000 subscriptions and 202 tables, on 4 cores of a busy
machine. It times a migration and the next commit, until all users are back on their shards.

| | three alternate runs |
|---|---|
| every user through a runner | 126, 115, 120 ms |
| only those touched | 6.9, 6.0, 5.9 ms |

## Starting in the past

Recorded clients showed a first result from 8 s before a revocation. Admission asked whether the node was
ready. A busy connection fixes its target before it catches up, and the node can become ready meanwhile, far
beyond that target. Admission now asks when the connection's own position was last proved fresh. New claims
and failed resumes had no check at all, and have the same one. They cannot wait, since the client holds rows
that the connection can no longer keep right, so it is sent away.

## Rows that a node cannot handle

One such row stopped all tables, and the copy that followed failed on it for ever.

| option | why not |
|---|---|
| the reader marks the table unsupported | It cannot tell when the last such row goes, and two readers would disagree. |
| keep the rows aside | The list needs its own checkpoint format, and each change copies it. |
| always key `citext` by its bytes | A change of case becomes a delete and an insert of one key, which windows cannot take. |
| **store them, and count them** | |

The counts follow from the rows, so the first copy, the stream, a later copy and a checkpoint agree with no new
format. A table gets keys by bytes only while it has a clash. The cost is a rebuild of that table at each end.
The store's benchmarks moved by less than their noise: `BenchmarkBulk` took 14.4, 18.0 and 17.0 ms before, and
18.1, 18.1 and 14.9 ms after.

## What each migration resets, in full

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

A migration counts from its place in the log. The reader learns that place from the physical log, so no commit waits for an open transaction. If a migration is logged
and has not ended after half a second, as beside an absent synchronous standby, whoever depends on it gets nothing until it ends.

While the physical log is refused or lags, commits take longer. The setup warns of that, and `fanlight status` has a note. Each commit then waits for the transactions that were running beside it,
until those are seen to be idle, at work or no migration. Otherwise it waits half a second, and the reader searches the end of that log once. If that search fails, the migration is taken for committed.
Give the setup's login `pg_read_all_stats`, so that it sees other roles' sessions.

A change that is undone before the reader looks is noticed too. The reader spares a reset only where it can prove that nothing
changed and changed back:

| change | resets |
|---|---|
| a new operator, or an extension's overload for its own new type | only those uses of the name whose arguments could fit it |
| installing an extension | as for each of its objects. `hstore`, `ltree`, `cube`, `isn` and `intarray` also drop an operator `~` as they install, so that name counts |
| any other change to a schema | queries that use it, or the name of anything in it. A table's name counts in other schemas only after a rename, where it is written without one. |

Two grants or options for one object in quick succession look like a change that was undone, and reset all its users. So do two settings
for one role or database. One transaction is spared that, unless it has savepoints, or commits beside another migration, an unpublished write or a change of reader.

A deleted catalog row stays for as long as a slot or an old snapshot needs it, which is about 30 s unless one lags. Three kinds
look like a change that was undone, and can reset their subscriptions again meanwhile, as at a takeover. One is a table or type that has
moved to another schema, or whose name another has too, unless it is a table that the reader saw go and that a slot keeps. The others are a membership on version 15 and the last setting of a role or
database, if the reader did not see them come and go one by one, the server has restarted since, or no slot keeps them.
A function or operator that is not yet committed looks the same, so the reader holds commits for
up to 0.75 s while such rows keep coming. An extension whose transaction stays open beside another change can still reset all uses of its names, such as `=`. A new reader that starts before a change which the last one
had delivered also repeats that change's reset.

Every 10 minutes, unless a table is being copied, the reader also compares its whole description with the database. A difference resets everyone, or if it is in a setting or a library, its users.

A subscription that changes of several kinds touch in one span gets the reason `roles` if one is to its roles, and otherwise `schema`. A whole outage is one span.

If a migration keeps locking a table that a changed policy, view or function names, the subscriptions that use it wait for that lock, and no others do.

The log has no rows for a rewrite that computes values, a new key, a renamed enum label, a changed or newly used composite type, `CREATE TABLE AS`, `SET LOGGED`, or the time before a table was published.
A key that moves to an existing unique index needs no copy, nor does a label if the database shows within 250 ms that no row has it.
A table can be copied if it is written during a migration in which one column takes another's name. It is if nodes compute one of its stored generated columns, after any change of that column's type, of glibc or ICU, of the math library if it calls that, or of the rules of a zone that it names.

## Rare cases, as of 0.4.0

- The cursor record after the stale item tells the next node to ignore its hash. If that node knows the answer at that position, the subscription stays stale through the replay, and is reset at the present. So does any that is past a limit at that position: it then ends, or gets the reset `expired`.
- While a migration locks a table that a changed policy, view or function names, the subscriptions that use it wait.
