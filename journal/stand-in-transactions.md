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
