# Holding only the columns that something may read

Topic: Following PostgreSQL

## Problem

A policy that looks a session up by its id had the whole table of sessions published, so every bearer token lay in plain text on every node's disk. And an unread column of 1 KB made rows fifty times as large.

## Where a column is dropped

| option | outcome |
|---|---|
| A publication's column list | It would spare the sender too. But it fails the application's updates under `REPLICA IDENTITY FULL`, and the physical log has all columns anyway. Not built. |
| Each node drops what it does not want | The values would still be in every node's log. |
| **The reader's decoder and `COPY`** | Chosen. [Transcripts](transcribing-the-log.md) go through the same decoder, and their digests are of the messages, so they needed no change. |

The catalog marks a column `Unheld`, so all nodes agree at each position. To hold one less is a dropped column for the store and the windows, which already blank it, scrub the disk and reset nobody.
To hold one more is a copy of the table. A table without a key needs a copy for both, and so does one whose copy is under way, since rows that were already read have the old columns. So [only `--leave-out` takes a column from those](bugs/one-more-column-copies-table.md).

## Who decides

| option | outcome |
|---|---|
| `pg_depend`, in SQL, as for tables | It has columns for views and policies, but nothing for a body that is a string, which is how such look-ups are written. |
| The planner binds every reached definition | Exact, but it needs arguments for each function and a pass for each role, while commits wait at the fence. |
| Every word of a text counts | `to_jsonb(s)` names no column. And `->> 'token'`, or the `INSERT` of a sign-in function, would keep the token. |
| Tokens, with the aliases of `FROM` | The first choice, for speed. Testers found four everyday texts that brought tokens or hashes to the disks, and three that were refused. Each needed a scope or the grammar. |
| **The parser's trees, with scopes** | Chosen, in package `reach`. A tree is reduced to an outline of its names, which is kept by its text, and resolved against each new catalog. |

The binder refuses an unheld column at the place where it checks the privilege. So a miss is a refusal by name, and never a NULL in a result. A role without the privilege still gets PostgreSQL's own error.
A generated test has the planner judge `reach`: a query needs exactly the columns without which it is refused. 6,000 queries whose tables, aliases and columns share names all agreed, in SQL and in each kind of PL/pgSQL statement.
A computed text for `EXECUTE` still takes all columns of each table that the body names, [but no other](bugs/query-execute-table-not-reached.md), and a function without its own search path takes those of all namesakes.

The parser was feared to be too slow, and the lexer was the slow one. `BenchmarkNeeded` has 4,000 tenants with a table of one name, each with its own policy. The lexer looked each word up in all schemas, and had not done ten rounds after nine minutes.
The trees take 0.1 s, and 0.25 s if every text is new, on three cores of a busy machine. If grants already give all columns, no text is read.

Partitions, heirs and parents hold the columns that they share alike. Otherwise a leaf could lose one under a window on its parent, which would not know.

## Upgrades

A node of 0.3.0 would take an unheld column for one full of NULLs, and as the reader it would forget the mark. So it is relayed no log past the first such catalog. For a rolling upgrade to stay unnoticed,
the reader drops nothing while [the lease lists such a node](bugs/admin-upgraded-node-strands-the-rest.md), and the stamp then remembers that. `--leave-out` does not wait.

## Wrong guesses

- That a change of `Unheld` could be doubted like any change of a column. Whoever has only column grants depends on all of a table's columns, so another role's `REVOKE` reset them. The mark is the reader's own, like `Drifted`, and needs no doubt.
- That a left-out key column could simply be blank. The store refused the catalog. Now its table is refused, and holds no row.
- The binder used the first `NOT NULL` column to tell a row from an outer join's padding, without reading it for the user. An unheld one would have made every such row look absent. That was found by reading.

## What it costs

A column that is added, written and only then granted has its table copied, if no client has a grant on the whole table. One that is still [vacant](bugs/one-more-column-copies-table.md) does not.

At first a column went as soon as nothing read it. The fault test of access that is taken and given back then failed: a `REVOKE` and a `GRANT` of one column cost a copy and a reset, as would
a policy that is dropped and made again. So a column that was held now stays for ten minutes after the last such change. Its values were on the disks already. The time is in the stamp, so a change of reader does not start it again.

## Rare cases, as of 0.4.0

- PostgreSQL still sends every column to the reader, which may keep a large transaction's messages in a nameless file until they are logged.
- If a column that `--leave-out` names is in its table's key, the whole table is refused.
