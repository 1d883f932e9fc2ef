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

## The setup's objects, in full

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

| flag | does |
|---|---|
| `--undo` | Removes everything in the next table, except the last three lines. Stop the nodes first. If objects of yours are in Fanlight's schema or depend on it, it names them and changes nothing. A role that another database's nodes use stays, and one that only has privileges there loses its login. If the schema is already gone, it finds the role only under the database's present name. With `--print`, prints that SQL. |

| Fanlight adds | why |
|---|---|
| the role `fanlight_<database>` | Nodes log in as it. It has `REPLICATION`, `BYPASSRLS`, `pg_read_all_data` and a limit of 6 connections. It can write only Fanlight's control row, and have tables published. If built-in functions were revoked from `PUBLIC`, a superuser's setup grants them to it, so run that again after such a change. Treat its password as access to all data on the server, as with any replication role. |
| the schema `fanlight` | It holds the control row, and the views and functions that describe and publish your tables. Those that write run as the login that ran the setup, and refuse every member of `pg_read_all_data` but the nodes' role. The row's table is unlogged, so it reaches no standby and no publication. The sequence `fanlight.lease` and its comment keep the nodes' peer addresses and history across a crash. Any login can read both, for `pg_dump`. |
| the publications `fanlight` and `fanlight_by_index` | The second has the tables whose replica identity is `USING INDEX`, and the first has the rest. |
| the empty publications `fanlight_options_<n>` | The newest has the setup's options as its comment, where an older dump cannot replace them. Each change of options, each rename or detach of a table that is left out, a move to another database, and the first setup with options after a restart of the server adds one. The old ones stay, since `pg_restore --clean` expects them. |
| the slot `fanlight_<database>_<n>` | A node creates it. Each new copy of all tables takes the next number. A hash stands for a name of over 32 characters, or with any but small letters, digits and `_`. Nodes drop the slot that a renamed database leaves behind, and the schema notes its former names for that. |
| `REPLICA IDENTITY FULL` on published tables that have no replica identity | PostgreSQL would otherwise refuse your updates of them. It stays when the table gets a primary key, since Fanlight cannot tell whether you have asked for it since. `REPLICA IDENTITY DEFAULT` then saves log. The reader sets that itself only [where `FULL` fails your updates](../docs/guide/postgres.md#postgresqls-rules-for-a-published-table). |
| a search path without `"$user"` for the database | Only if you have a role named `fanlight`, whose tables would otherwise land in Fanlight's schema. If the setup cannot do that safely, it says what to run. Restart open sessions afterwards, and run the setup again if you make the role later, or restore a dump into another database. |

## Renamed tables and generated columns, case by case

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

A table that a pattern of `--leave-out` has matched stays out when it or its schema is renamed, when it moves to another schema, and when it is
detached. To publish one after all, run the setup without that pattern. To keep the pattern, stop the nodes first, and add it again in a second run.

A table that is made and then renamed, moved or detached before the setup or the reader sees it stays out if its former name, schema or parent could have matched.
An unknown name could have matched any pattern for its schema, except one without `*` whose table exists. A table that takes the name of a known one is published as that was.
Before nodes have a slot, or if another table has just had its final name, a migration can erase those traces, as by a new owner after a rename. List that final name too.

From version 18 nodes get stored generated columns from the log, whatever their type. Before 18 they compute them, and a query
that reads one that they cannot compute, such as a `tsvector` in [another language than English](../docs/reference/search.md#text-search) or one that calls your function or operator, is refused. That is also so on 18 if the table's indexes or
statistics could run a function whose owner lacks the rights of the setup's login, as by a call or through a domain, because the copy would run it.

A stored column that nodes compute is also refused, with `0A000` and its name, in these cases. The table's other columns are still answered.

| The column | Remedy |
|---|---|
| has a stored value that its expression does not give, as after `numeric(10,2)` was widened. Each copy checks that, with one more scan of the table. | Compute it again with `UPDATE t SET a = a`, for a column that it depends on. Then run `ALTER TABLE t ALTER c TYPE …` with the type that it has, which starts a copy. |
| cannot be checked, since that could run a function of such an owner. An index on `f(column)` is no obstacle. One that calls such a function on constants, through another, as an operator or with default arguments is, and so is one in the column's domain or cast, or a type of a third role's. | Give the function or type to the setup's login, and start a copy in the same way. |
| has a check that fails, as for a schema that the nodes' login may not use. A check that could reach a less trusted owner's code runs as that owner, in a temporary function. Unless a superuser ran the setup, the owner needs `TEMPORARY` on the database. No type in it may belong to a third role. | Mend what the reader's log names, and start a copy. |
| names a time zone that is no constant, or that has no slash and is not `UTC` or `GMT`. An abbreviation depends on the writer's settings. | Use a name such as `'Europe/Paris'`. |
| names a zone whose rules have changed since the server started. Older sessions write by the old ones. | Restart the server. |
| has the text of a float or a `bytea`. That depends on the writer's settings. | Cast through `numeric`, or use `encode`. |

If someone edits a publication, the reader puts it right, and the tables that may have missed a change are copied again. Before PostgreSQL 18, dropping or renaming either starts a new history, since no stream can get past that.

## Rare cases, as of 0.4.0

- A generated column has stored values that its expression no longer gives, as after a `numeric` was widened: Run `UPDATE t SET a = a` for a column that it depends on, and then `ALTER TABLE t ALTER c TYPE …` with the type that it has.
- A generated column could, when checked, run a function or use a type of a less trusted owner: Give that to the setup's login, and run the same `ALTER TABLE`.
- A generated column has a check that fails. One that could reach a less trusted owner's code runs as that owner, in a temporary function. Unless a superuser ran the setup, the owner needs `TEMPORARY` on the database. No type in it may belong to a third role.: Mend what the reader's log names, and run the same `ALTER TABLE`.
- A generated column depends on the writer's settings, by a zone's abbreviation or the text of a float or a `bytea`: Use a name such as `'Europe/Paris'`, cast through `numeric`, or use `encode`.
- A generated column names a zone whose rules have changed since the server started: Restart the server.
- If someone edits a publication, the reader puts it right, and copies the tables that may have missed a change. Before version 18, dropping or renaming one resets everyone.
- If you revoke built-in functions from `PUBLIC`, run the setup again as a superuser.
- Event triggers that fire for Fanlight's DDL run with their usual search path. During the setup, that lacks a schema in which a less trusted role has an operator, or a namesake of a built-in function that the setup calls. If a trigger then misses a table, give its function a `search_path`.
