# Telling a harmless migration from one that was undone

Topic: Following PostgreSQL

## Problem

A new column, a grant to another role or a foreign key reset all of a table's readers, and those of every table with its name in any schema. Ten such migrations
made 16,000 users 36 s late. Comparing two descriptions is easy. The trouble is the twin: `REVOKE`, a write, `GRANT` and then a new column leave the same row in `pg_class`
as the new column alone. [An earlier entry](bugs/promises-8.md) concluded that only a superuser can see the versions in between.

## Options

| option | verdict, by reasoning unless it says otherwise |
|---|---|
| Compare the two descriptions, or the two plans | Leaks in the twin. Measured: with the count of updates ignored, the generated test gives a forbidden row. |
| Account for every transaction ID between two ticks | An application's write may hold a `GRANT` too. |
| Keep a snapshot from before, and read the old version's `xmax` | Exact, also for many statements in one transaction. But it takes a connection, holds up `CREATE INDEX CONCURRENTLY`, and delays pruning in the application's hot tables. |
| Ask `currtid2` for each place in the page, and count those that lead to the present version | It cannot tell a version from before the last look from one that took its place after pruning. |
| **Count the pages that `currtid2` asks for** | Chosen. It costs nothing until a row has changed. |

`currtid2` follows a row's versions from any place to the latest, for anyone who may read the table. It asks for a page at each step, even the same page, and
`pg_stat_get_xact_blocks_fetched` counts that. So from the place that the last look saw, the count is the number of updates since.

A row that was updated once has had only the two values that were described. Some updates explain themselves: one for each new column, and one each for a first trigger,
a first child and a changed number of checks. A table is *steady* if at most one update is left, its other catalog rows are unchanged, and no column has a grave under another name.
Its doubt is then only how the descriptions differ: new columns, by name, and the roles whose grants differ. Planning records the names that it looked for among columns, and the tables whose
whole rows count. Anything else doubts the whole relation, by schema and name.

A row of settings is treated alike, if the settings that a plan could read are the same in both snapshots. The descriptions cannot vouch for that, because another session reads them a moment later.
A new row has no earlier place, so its page is searched for a predecessor, and its index for a grave.

## What this assumes

- **The versions since the last look are still there.** The slot keeps them until it is confirmed past them, as it does graves. Places are kept only in the reader's memory, since a logged stamp may be older than the slot. So a new reader's first look counts nothing.
- **`pg_class` has not been rewritten.** Its file is compared.
- **Each step asks for a page.** Other reads only add to the count, and a count of zero proves nothing. The cases with a third state in `TestOnlyWhatAChangeConcernsIsDoubted` fail on a release that counts less.
- **An update that explains itself changes nothing else.** So it is in PostgreSQL 15 to 18, as far as the tests show.
- **A schema whose row is unchanged has kept its name.** A new or changed one may have been on any search path, so its relations count for all unqualified uses of their names.

A doubt still lists bare names, and its parts only narrow them. A node that ignores the parts resets more, so no format changed.

## Describing by identity

A look describes the relations whose OIDs changed, those that depend on them, and those whose text has both their name and their schema. Before, a new tenant had all its namesakes described again.

One run each on PostgreSQL 18, side by side on three busy cores, beside 200 schemas of 20 tables. It is the longest wait of an unrelated table's update:

| a new tenant has | by bare name | by identity |
|---|---|---|
| the same names | 4.0 s | 2.1 s |
| new names | 2.0 s | 1.6 s |

The rest is work that grows with the whole catalog, which is still read and shipped at each change.

## What it gains

Of eight harmless migrations amid writes, with 500 users, counting alone left only the empty partition to reset. The node read 4.0 times the rows that opening those queries took: once for that, and once for each of three new columns.
With [partitions](partitions.md) and the kept windows below, none resets, and it reads 0.0 times those rows.

**Wrong guesses.** That a change which causes no doubt need not be logged: the next reader would have found it by the old stamp, and reset for it at any later takeover. And that a query which names no new column cannot depend on one: an outer join takes
a table's first `NOT NULL` column to show that a row is there, and a new one may have been filled in only later. Both were found by reading.

## An attempt to break it

Two nodes served 38 queries through random migrations amid writes, and each result was compared with PostgreSQL's at its position. Most migrations ran while the reader's looks
were held up, and some while a node was killed. They had grants on columns, through `PUBLIC` and through memberships, replaced policies, partitions, heirs, swapped tables and schemas, and search paths.
In 1,482 commits on PostgreSQL 18 and 706 on 15, no result was wrong and no step was skipped. With the count of updates ignored, 14 subscriptions failed in 398 commits.

- **Found:** settings were compared by MD5, which a server in FIPS mode refuses. With `md5` revoked, which stood in for that mode, every look failed. They now use the kind of hash that versions do.
- **Wrong guess:** that in a large catalog the search for a column's former name would take the other index of `pg_attribute`, and count nothing. With up to 4,300 tables it did not, analysed or not, on 15 and 18.

## Columns

A column's row is counted as its table's is. Each gets one of three answers: unchanged, changed (straight from one description to the next), or unknown. `history.go` judges the counts, and does no I/O.
An unknown column is doubted by its old and new names. A dead row under any other name doubts the table, and a former name is doubted for as long as it has one.
A new file is no longer a reason for doubt, so `TRUNCATE` is one step, and `VACUUM FULL` is nothing.

A new reader cannot count, but the stamp now has each namesake's own digest. A relation that still has its digest is spared.

## Keeping the windows

Subscribers kept every step after a new column, but each window was computed again, since a scan yields whole rows and a plan numbers its columns by their width.

| option | verdict, by reasoning |
|---|---|
| Scans yield only the columns that they read | Every row is copied, and windows that show different columns no longer share a source. |
| **An old plan goes on, and its scans cut rows to the width that it knows** | Chosen. It copies a row only between a migration and the window's end. |

So the store lists a table's changes across a new column, and the engine compares catalogs as narrowly as the reader does. An index no longer touches a running plan, since no result depends on one.
Without a key, all columns identify a row, so such a table is still read again. So is one that loses a column: a shared source may be sorted by it after the window that asked for that has gone.

## Sparing copies

| change | what shows that no stored value changed |
|---|---|
| the first `VACUUM FULL` after a column with a default | The column forgets its default in one update. `ALTER TYPE … USING` makes two. |
| the key moves to another index | That index was already valid and unique at the last look. |
| one column added and another dropped, amid writes | The dropped one was never renamed, and its name has one dead row, so nobody else had it. A row's field names then show whether it was there. |
| a renamed enum label | No row has it. The look asks the database, once the table's open writers have ended, for at most 250 ms in all. |

Renaming labels in the nodes' own rows would cover the other tables too. It was not built: a node of 0.2.0 in the same cluster would keep the old ones.

## What is left

- Two updates of a table's row that do not explain themselves, within one look, reset its readers. Two grants in one transaction do. So does a next migration that commits during the look.
- A takeover or an outage resets all readers of the tables that changed in it.
- Functions, types and a table's row type still go by bare name. [Partitions](partitions.md#limits) have their own limits.

**Tests.** `TestOnlyWhatAChangeConcernsIsDoubted` has each case with its twin. `TestRandomMigrationsGiveNoWrongRowAndDisturbOnlyThoseConcerned` compares twelve queries with PostgreSQL at each write, while the reader's looks are made to miss the states in between.
