# Revocations in the lease

Topic: Clients and sign-in

## Problem

[The first design](revoking.md) spread the list among whoever was in touch, and judged "most have it" by a view that could be empty. Testers found six ways in which a
confirmed revocation did not hold. All had one cause: nothing said what the list *should* be, so a node could not know that it was missing something.

## Options

| Option | For | Against |
|---|---|---|
| A digest or a count in the lease | Eight bytes | A node that lacks an entry can only wait. With all disks emptied it waits for good, or gives up and leaks. |
| A table | A change writes one row | A publication `FOR ALL TABLES` would carry it to subscribers that lack it. An unlogged one is empty after the very power cut that matters. |
| Comments on some objects, each with a part of the list | A change writes a part | A new setup, a second store in the stand-in, and a way to notice a restore of it. |
| **The whole list in the lease** | The lease already outlasts crashes, restores and scripts that truncate. No setup changes. | Each change writes it whole. |

Only the last was built. The first design had ruled it out because each heartbeat would write it again. That was a wrong guess: PostgreSQL keeps a long value out of line, and an update
that leaves it alone does not touch it. So the text is padded to be long, and the stand-in leaves it out of its log likewise. It was also *sent* with each heartbeat, so a statement now leaves it out while its version is the same.
Any login can read the lease, so the list is encrypted with the cluster secret. The nonce comes from the content, so equal lists give equal texts, and a new reader need not write.

## The rules

- A node is *informed* as of the moment at which it read the lease. Each status passes on the age of that, and counts once its list is covered. A node serves only within 2 s of it.
- The command needs most nodes and the lease. It waits 2.3 s for a node that has just fallen silent, after which that one has stopped serving.
- While the database is down, it needs all nodes. One that is silent or refuses connections may be the reader, with the database on its side of a cut.

I first let the reader trust its own stream in place of the lease, since a successor ends that stream. A successor that waits for a longer log does not.

The simulation found three more mistakes in 3,000 seeds. A fetch could be answered by a node that had since lost its disk, and the digest then counted as covered. A node that had yet to
reach the database took it for down, though a peer was the reader. And a port that had refused a connection seconds ago counted as a stopped node.

## Figures

Three nodes in one process beside PostgreSQL 18, on four shared cores. Each entry has a random UUID. Ten commands one after the other, in one run.

| entries | the lease | log for each command | a command takes | log in 2 idle seconds | a stopped reader's takeover |
|--:|--:|--:|--:|--:|--:|
| 1 | 2.9 kB | 5 kB | 0.10 s | 4.2 kB | 57 ms |
| 1,000 | 40 kB | 47 kB | 0.10 s | 4.2 kB | 55 ms |
| 10,000 | 391 kB | 456 kB | 0.22 s | 4.2 kB | 107 ms |
| 50,000 | 1.96 MB | 2.28 MB | 1.07 s | 4.2 kB | 152 ms |

Commands that come together share a write. There is one for each heartbeat at most, and 2 MiB a second.

## What is left

- If a node outside the roster starts before any node that has the entry has reached the database, [it serves without it](bugs/revoked-while-database-down.md).
- A lease holds 6 MiB. Past that, which takes long values, the undone and the oldest entries are only on the nodes.
