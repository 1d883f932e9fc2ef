# Placing the lease, the standby and the relays

Topic: The cluster

## Problem

The order of addresses chose all three. A reader 80 ms from the database kept its role, and users beside the database waited 96 to 133 ms for each update. The standby had the next address, and so was likely to share the reader's zone.
Parents went by place in the sorted list, so one loss among 50 nodes moved 24.

## Measuring

| option | why not, or why |
|---|---|
| The kernel's round trip | It ends at a proxy or a sidecar. |
| The time of the last call | A heartbeat syncs and a read does not, so the standby would always seem nearer. |
| **The least of the last 40 empty statements** | Load only adds to one. The first design kept 5, over 3.5 s. On starved cores that many in a row can pass 5 ms, by arithmetic, so it was changed before it was seen to misfire. |

Only the reader and the standby have connections. A follower measures at its first visit, and again every one to two minutes if it or the reader is over 5 ms away. The reader names a standby by those figures, and hands over only to that, which has current ones.
It waits until its own distance has been over twice the standby's and 5 ms for 6 s, and twice as long each time. **So a difference of 2 ms between zones moves nothing.**

## The successors

The standby is the best by these, in order: ready, not just replaced, near, in another zone, last started. The second is in a third zone if there is one, near or not.

- **Ready is a preference.** When the reader is stuck no node is ready, and a standby is needed most.
- **Last started** makes a rolling restart move the lease once, unless the reader goes first. The simulation restarts five nodes with the reader at each other turn.
- **Not just replaced** came from the simulation. At seed 36 a near node had a backlog now and then, and the role went between it and a far one at each status.

## The tree

The reader feeds its own zone, and one node of each other. That is the standby in its zone, so the standby always sees the reader hang up. A node keeps its parent while that lives, also under the next reader, since it tells whom it was given.
One that loses its parent and has children goes to the root, which may then feed twice its share. A zone of up to five is flat.

Without `--zone`, far nodes are kept apart from near ones, but get no single link. Two regions can be equally far from the database, and a chain through both would be worse than two links.

**Cost.** With `--zone`, most nodes of other zones are one hop further from the reader. That was not measured.

## A restarted node

It notes its automatic indexes in its directory, builds them while it catches up, and is ready only then. It waits for a minute at most, and not at all if no peer is ready. Indexes on expressions are left out, since only a query has their formulas.
A node with an empty disk has no note. Asking peers for theirs would cover that, and was not built. The wait that this removes was 1.2 s at 5 million rows, and was not measured again.

## The simulation

A third of the seeds have zones. After their faults the roles and links must be right by the machines' true places, and a kill of the reader and the standby must move the lease in 0.4 s. A planted link for each node is found at seed 12.
With the new draws, seed 482 showed an older fault: a peer whose port had been closed counted as gone until it heard this node, though it had restarted and was speaking. The reader then dropped it from a roster of two.

## The rule, as built

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

Each node measures its round trip to the database, which `/status` shows. The reader hands over to a node whose round trip, doubled and with 5 ms added, has been below its own for 6 s. That wait doubles with each handover. A follower that may be misplaced measures again every one to two minutes.

With `--zone`, the log enters each other zone over one link, and the standby is in another zone than the reader, unless only far nodes are. Without it, far nodes never relay to near ones, but several links may cross.
