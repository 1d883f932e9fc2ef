# A renamed table that was left out got published

**Fixed.** A reviewer (a model) found it in the docs.

**How it showed.** With `--leave-out public.cards`, `ALTER TABLE cards RENAME TO payment_cards` published the table. So did a move to another schema, a renamed schema and a detached partition. Grants still applied.

**Cause.** The patterns were matched against present names only.

**Options.**

| remember a table by | why not alone |
|---|---|
| membership in a publication that sends nothing | It follows renames and dumps by itself, but needs the table's owner, and forbids `SET UNLOGGED`, for which the guide says to leave the table out. |
| a `regclass` in a view or function | The dependency would fail the application's `DROP TABLE`. |
| its OID | A restore gives new ones, and on another server the old one is some other table's. |
| its name | That is the bug. |

**Fix.** Both of the last two. The setup, and the reader after each migration, note each left-out table's pattern, OID, name and server. The OID holds from the instant of the rename, so there is no race with the reader. On another server it counts only if the name is gone, which is how a rename after `pg_upgrade` looks. A name that a table gets outside its pattern is kept for good, since a dump may bring it back, and makes a new [record of options](restore-takes-back-options.md). New tables that a pattern names make none, or daily partitions would leave a publication each. A pattern's tables are forgotten when it leaves the list.

**Cost,** with 2,000 left-out partitions on PostgreSQL 18, three runs each through `psql`, which takes 14 ms to start:

| | before | the tables inside the record | the tables apart |
|---|---|---|---|
| the view `coverage` | 82 to 91 ms | 164 to 187 ms | 99 to 119 ms |
| describing the settings | 39 to 49 ms | 140 to 164 ms | 48 to 52 ms |
| `keep_options`, which delays no commit | | 180 to 198 ms | 104 to 109 ms |

The first version parsed a record of 221 kB for each option that it read. The schema's copy is now 97 bytes, with the tables beside it.

A table that is built in a left-out schema and then moved in stays out too. Nothing tells that from the bug.

A partition that was made and detached after the newest record was forgotten by a restore of an older dump, until [each detach made a record](known-32.md).

**Tests.** `TestATableStaysLeftOutUnderAnyName`, `TestNewLeftOutTablesMakeNoPublications` and `TestOptionsOutlastAnUpgradeRenamesAndARestore`.

## Tables that nobody saw

A table that was made and renamed between two looks, as in one migration, was still published. So was a partition that was made and detached. The catalogs keep no former names.

| option | verdict |
|---|---|
| An event trigger | Exact, but it needs a superuser and runs in the application's transactions. |
| Leave out each new table that was changed after it was made | Safe, but nearly every migration adds a key or a grant. |
| Judge new tables by their traces, and leave one out where those leave the question open | Chosen. |

**Fix.** Each look stores which schemas and tables there are. For any other table, `unseen.sql` compares the command that made it with those that last wrote its type (a rename),
its dependency on the schema (a move) and its columns (leaving a parent). A primary key keeps the first name, and so clears the usual "build, then rename".
A table without one is cleared if it takes the name of a known table.

**Cost.** An innocent table stays out if it is made and moved at once under a pattern such as `vault.*`, or made without such a key and renamed in a schema that has a pattern.
So does one without such a key that is at once given to the server's first superuser, and one that has all columns of a left-out parent and at once alters or grants each.
A default writes its column again too, so at first a plain `CREATE TABLE` could pass for a detached partition. Defaults alone no longer count.
With 2,000 left-out partitions, measured as above, `coverage` takes 102 to 109 ms in place of 80 to 84. Beside 1,000 unseen tables it takes 178 to 212 ms in place of 114 to 120.
The reader rewrites a function of its own after each new table, if any pattern is set.

**What remains.** [Further changes can erase the traces](traceless-left-out.md).

**Test.** `TestATableThatNobodySawUnderItsLeftOutNameStaysOut`.
