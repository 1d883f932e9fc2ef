# Transactions on the stand-in

Topic: The stand-in

## Problem

The store has one writer and holds only committed rows. The stand-in needs many open transactions,
each reading its own changes, with read committed and row locks. It must also seed 10 million rows
quickly, and run a 40,000-row update while 20,000 small transactions a second want the same rows.

All figures are from Tallyhouse `slice` on a shared 32-core machine with a load average of 15 to 60.

## Uncommitted rows

A transaction is only its list of operations. An overlay is derived from that list when a changed
table is read again, so the common transaction, which writes and commits, never builds one. A
savepoint is a length of the list. Putting uncommitted versions into the store was not tried: the nodes
share that code, and would pay for what they never use.

## After a wait for a row

| option | verdict |
|---|---|
| Run the statement again on a new snapshot, keeping its locks | Always right, also for a deleted row or a changed key. But the bulk update spends about 65 ms before its commit, and would repeat much of that while it holds 40,000 locks. |
| Check the condition again on the row's newest version, as PostgreSQL does | Costs one row. It cannot follow a row to a new key, since rows have no identity beyond their key. |

Both are used: the second where the key still exists, and the first otherwise. A table without a key
has no newest version to find, so its updaters take one lock before their snapshot.

Finding the newest version is a lookup for each locked row. The lock table spares most of them. It keeps, in
262,144 slots, the position of the last commit that held a lock of that slot. If that is not after the statement's
snapshot, the row has not changed.

## Seeding

| version | all of `seed.sql` | the 7.4-million-row insert |
|---|---|---|
| one map entry for each key's lock, rows computed on the session's goroutine | 40.4 s | 31.1 s |
| direct lookups of primary keys, and a list of operations that doubles | 41.2 s | 33.4 s |
| rows computed by workers, and neighbouring keys' locks in blocks of 64 | 15.5 s | 12.5 s |

The wrong guess was that lookups and copying mattered. The second row was measured under more load, and
shows no gain. The profile then gave 10.9 s to computing rows, and 5.6 s to cache misses in the lock table.

Escalating a bulk writer to a lock on its table would have removed the locks altogether. It was rejected
because an open transaction may hold up only the writers of its own rows. Blocks keep that: a lock leaves its
block when somebody else asks for it. Keys that are not integers gain nothing.

## Dependencies between definitions

The catalog holds policies and views as text, so it has no record of what they use. A drop plans every
definition again, and whatever no longer plans depended on the dropped object. That has two traps:

- A name can find another meaning. A subquery's column that is dropped or added would silently mean, or stop meaning, the outer table's. So references are qualified when a definition is made.
- A policy that calls a function with a broken body would count as a dependent, and `CASCADE` would drop it, a restrictive one too. So the check plans with bodies that only return NULL. PostgreSQL does not look into bodies either.

## Where locks differ from PostgreSQL's

*From [the manual](../docs/reference/stand-in.md), as it stood at commit fe19db2b.*

Where checking again is not enough, the statement runs again on a newer snapshot. It keeps its locks and what `set_config` has set,
and the sequence values that it had taken are skipped. That happens if:

- A row was deleted or got a new key while the statement waited for it. The first two attempts give back that row's lock. If nine more each find that another row has taken such a key, the statement gets `40001`.
- A row changed meanwhile in a column that an outer join, a lateral subquery, a join with a `UNION ALL`, or `EXISTS` or `IN` reads. The answer is that of a statement which began a moment later. PostgreSQL mostly keeps the row's old partner or drops it.
- The statement calls a volatile function that reads a table, and both its row and the schema changed meanwhile.

In a statement that writes or locks rows, a volatile function sees what the statement has written, and under `READ COMMITTED` the commits up to
its last lock. Such a call runs for each row, and gets
`0A000` where `random()` would. Declare a function `STABLE` if it only reads, as one in a policy does: large writes are then faster.
In any other statement it reads the statement's snapshot.

In these cases the stand-in waits or fails where PostgreSQL does not:

- Those who wait for one row may get it in another order, which can make a deadlock.
- `ON CONFLICT DO NOTHING` waits for `FOR UPDATE` on a row that foreign keys can refer to.
- Transactions that update, delete or lock rows of a table without a primary key take turns, also with a shared lock. `SKIP LOCKED` gets `0A000` where it would have to wait there.
- Transactions that change the schema take turns, and `TRUNCATE … RESTART IDENTITY` counts as that. Each also waits for the writers of the tables that it changes.
- An `INSERT` of several rows gets `0A000` if a volatile function reads its table in a locking `WITH` query, or in a locking query's conditions.
- `SERIALIZABLE` transactions may only read.
- Under `REPEATABLE READ`, a write gets `40001` after any schema change since the snapshot. A read gets it after a change to what it reads, except for a superuser or a replication role.
- Under `REPEATABLE READ`, `FOR KEY SHARE` gets `40001` even after an update that kept the keys, if the table has no primary key.
- A `REPEATABLE READ` transaction that outlasts writes to about 500,000 rows may get `40001` for any row of a table that others have written to.
- An update may not duplicate a primary key even for a moment. If that is `DEFERRABLE`, the error is `0A000`.

A unique index over an expression costs one scan of the table for each statement that adds keys.

## Rare cases, as of 0.4.0

- Where checking again is not enough, as under an outer join, the statement runs again on a newer snapshot. Its answer is then that of a statement which began a moment later, where PostgreSQL may keep the row's old partner.
- A `REPEATABLE READ` transaction may get `40001` after a schema change, or once others have written about 500,000 rows.
- A unique index over an expression costs one scan of the table for each statement that adds keys. Declare a function `STABLE` if it only reads: large writes are then faster.
- The stand-in has the main columns of `pg_replication_slots`, `pg_stat_activity`, `pg_roles`, `pg_tables` and `pg_class`. It accepts `ANALYZE`, `VACUUM`, `COMMENT`, storage options and `CREATE EXTENSION` for the extensions that it has built in, without effect. It has no `SET SCHEMA` or `RENAME VALUE`. A `fanlight.as_of` outside its history gets `72000`.
