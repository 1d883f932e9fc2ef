# What gets published, and how tables are copied

Topic: Following PostgreSQL

Figures are from PostgreSQL 18 over loopback, on a 32-core virtual machine with a load of 20 to 100.

## Problem

The event trigger published every table inside the transaction that created it, and sent a small table's
rows there too. Once it was gone, a node had to do both from outside, as a role that is no superuser, beside
migrations that it cannot see coming. Publishing everything had also done harm of its own: tables that no
client could read got `REPLICA IDENTITY FULL`, could not be made unlogged, and filled every node's memory.

## Who decides

| option | why not |
|---|---|
| The operator lists tables | Each new table needs a step, and a policy that reads an unlisted one fails. |
| A table is published when a query first reads it | A subscribe would send the primary work, and any client could. |
| Go walks the catalog document with the planner | It is exact for function bodies, but `check`, the first copy and the fence each need the answer in the same snapshot as the rest. |
| **A SQL function walks grants, `pg_depend` and the words of bodies** | Chosen. It takes too many tables where a body only mentions a name, and `--leave-out` is for those. |

A wrong verdict costs no right answer: a table that is not published whole is refused or marked, by the
same view that tells the publisher what to do. So the publisher keeps no state, and two may run at once.

My first view took 7 to 10 s for 2,000 new tables. After a migration the catalogs' statistics say that they are
nearly empty, and the planner chose nested loops. Without those it takes 45 to 65 ms.

## What I expected to do, and did not

- **Grant the engine each table.** `GRANT` takes no lock, so of two at once, one fails with "tuple concurrently updated".
  A node reacts to the first grant of a migration just when the second is due. The engine gets `pg_read_all_data`
  instead, or nodes use the owner's login. That gives up the database's limit on connections for such owners.
- **Keep options in a table.** Test suites truncate every table, and an empty list of roles would have ended every
  subscription. A comment is lost by `pg_dump --no-comments`. They are the text of functions.
- **Publish the control row.** `pg_dump` 18 writes `ADD TABLE fanlight.control` even when its schema is left out, and 15 does not. So
  the dump did not restore. Heartbeats are logical messages now, and also outlast an edited publication.
- **Give a key back its default identity.** An application's own `REPLICA IDENTITY FULL` on a table that has it changes no row
  of the catalog. So ours is never undone.
- **Lock out writers while adding a table.** A busy table may never be free, and each try stalls it. The copy waits for the
  transactions that `pg_locks` lists instead. That also covers a renamed label, which locks nothing. Releases before
  15.13, 16.9 and 17.5 still get the lock, since an open writer could spoil the sender's cache there. That is from memory of
  their release notes, and untested.

## An identity index that is dropped concurrently

Updates fail from the first stage of `DROP INDEX CONCURRENTLY`, which then holds the lock that any remedy for that table needs.

| option | why not |
|---|---|
| Refuse such tables | They were answered rightly. |
| Set `FULL` beforehand | It overrules the application for good, and breaks another publication's column list. |
| Switch off the publication | It needs no table's lock, but every table is then copied again. |
| **A second publication for such tables alone** | Chosen. Only they are copied again. Updates can still fail for up to 250 ms. |

## Synchronous standbys

Under `synchronous_standby_names = '*'` any flush position releases the commits before it. Reporting none stops the slot, and an
active slot cannot be advanced from outside. Making heartbeats synchronous would prove that real standbys have the position, but
stops the cluster on a server that commits locally and has no standby. So a position waits until all transactions that had begun
by then have ended, and is followed at once by a report of zero. The slot keeps an open transaction's log anyway.

## Copying

The backlog and the replay are as in [rewritten tables](rewritten-tables.md). What changed:

- Rows no longer go back through the primary's log. The fence attaches them to commits, so the table of attempts, the limit on a
  row's size and the rule that a first copy cannot join a copy halfway all went. A million rows took 8.3 to 9.1 s, and take 6.2 to 7.3 s.
- Every new table comes this way. Clearing a mark logs a whole catalog, so small tables go many to a commit, beside the one large table.
- The first copy no longer locks all tables and starts again after DDL. It marks the one table and goes on.

| from the commit to the first result, with about 20 ms for starting `watch` | |
|---|---|
| a new table, when the fence looked every 100 ms while idle | 110 to 194 ms |
| the same, when a keepalive brings its look forward | 39 to 63 ms |
| the same beside 600 other tables | 122 to 167 ms |
| 200 new tables in one transaction | 0.31 to 0.46 s |

I had taken the 190 ms for the cost of describing twice. It was two idle waits: DDL puts nothing in the stream, and neither does publishing.

## Generated columns

Version 18 logs stored ones, but `COPY` still cannot name them. `COPY (SELECT …)` plans a query, and planning runs the constant
parts of index expressions as the engine. So a table whose indexes call a less trusted role's function keeps computed columns.

## A takeover that held the slot for seconds

Once in 54 pauses of the reader under load, clients waited 5.7 s and the slot stood still. I first blamed the standby's patience, which
explains only the first 2.7 s. A paused node reads nothing, so its sender's socket fills. When the next reader terminates that
sender, it blocks in sending its last error, and keeps the slot. The reader waited 2 s for the slot, gave up, and evicted
again, and only that second signal freed it. `TestEvictionEndsASenderWhoseSocketIsFull` failed on 15 and 18. Eviction now signals
again every 10 ms. That fits the recorded case, whose logs I did not have.
