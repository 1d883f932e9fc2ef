# Whose notes are on a disk

Topic: The cluster

## Problem

A node keeps the setup's options and the revocations beside its tables, since they must outlast a restore. A tester got staging's `--setting` into a real database
in two ways: from a peer on a restored dump, and from a directory that had served staging. The tables were never at risk, because the database vouches for them. It cannot vouch for what it is meant to have lost.

## Options

Only the last was built. The others failed on paper.

| Option | Fails when |
|---|---|
| Seal the notes with the cluster secret | Both clusters have one secret. Or a leaked secret is replaced in one restart, which would lose the cluster's own notes. |
| Seal them with the database's identity | The database is restored, which is what they are for. |
| A random name in the lease | A dump carries the lease. If each new history drew a new name, an empty node that came up first would disown all others. |
| **The history, then the secret and the roster** | See the limits. |

## As built

The file `cluster` has the last history, the last roster and a mark of the secret. `member/notes.go` holds the notes back until one of these is true:

| What the node finds | The notes are |
|---|---|
| The database has that history | its own, whatever the secret |
| A new history is being started, or the current one's origin names a history that it held or another node that it knew | its own if the secret fits |
| Only strangers have the current history, for 1.3 s | foreign |

The *origin* is in the lease. It has the histories that the current one replaced, the node that started it, and the roster of that time. At first any holder from a node's saved roster
could vouch for it. That was [too much](bugs/edge2-two-foreign-disks-vouch-for-each-other.md) and [too little](bugs/edge2-new-node-first-after-restore-lifts-revocation.md).
The nodes that have left the roster count because of a seed: one of two had gone on alone, and after a restore the other started a history without it.

Options pass only between kin. Revocations must also pass while the database is down, so they go between *mates* too: nodes of the saved roster with the same history, while one of them has yet to reach the database.
A node on a copy of a whole disk has the original's history, but is not in the original's roster.

Hearing options later opened a race: after a restore, an empty node could publish a left-out table before a peer had settled its notes. So a first copy waits up to 2 s for such peers.

## Settings of a copy

The nodes cannot always tell a staging directory from their own, but the database often can. What it is meant to have lost was given *before* it became the home of its records.
So `recall_options` takes no setting that another database was given after that. It also gives its own lists again, or the nodes would keep the other record as the later, and bring it in at the next restore.
Patterns of `--leave-out` are still added, since a wrong one only refuses. The cost: after a move to another server and back, a setting that was given there must be given again.
The test is `TestNoSettingComesBackFromAStagingCopy`.

To ask for a tie during a first copy too was weighed, and not built. After a restore of another database's dump, a new node that came first would then have the old ones drop their revocations, which fails open.

## Limits

A foreign directory is still believed if it has the same secret, and either joins during a first copy or comes from a cluster whose nodes have the same names, or whose dump this one began on. That brings its revocations and what it leaves out, and its settings only into a database that was restored after they were given.
A node drops its own notes if the database returns to before the first node ever ran, and a node with a new name copies it first.
One from an earlier release has no mark, so it counts as having the same secret.
