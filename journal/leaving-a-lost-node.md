# Leaving a lost node at once

Topic: The cluster

**Problem.** A killed node's users waited up to 0.4 s at random, and then shook hands. A silent node's waited 2.8 s more, or 5.4 s if it [had said that it was busy](fair-shares.md#late-clients-made-their-node-later).
Those are timers, and shorter ones would cut every phone whose network stalls. A client cannot tell a silent node from a slow link. The node's peers can, since they hear it ten times a second.

**Choice.** A client keeps a spare link to a peer of its node, which warns it. The client leaves only if its own node then fails to answer too. With no spare, it opens one when a ping goes unanswered.

## Both designs

`checks/fault-lost-node` has 4,600 users over TLS, on ten nodes that share three cores. Each cell is the p99 of the lost node's users in each run, in ms. No run had a wrong result or a reset.

| design | a follower is killed | the reader is killed | a follower is silent | bytes a delivery |
|---|---|---|---|---|
| before, on 32 cores | 472, 478, 478 | 654, 589, 575 | 3,244, 3,211, 3,211 | 110 to 114 |
| **a spare link,** on 32 cores | 232, 201, 226 | 258, 194, 190 | 693, 1,162, 552 | 108 to 112 |
| **a spare link,** as kept, on 8 slower cores | 399, 260 | 219, 259 | 569, 703 | |
| no spare, and a pulse of 0.4 s, on those | 541, 576 | 727, 944 | 962, 1,121 | 134 to 137 on 32 cores |
| no spare, as a client without one is today, on those | 536, 520 | 740, 581 | 2,052, 1,987 | |

The design without a spare is 095adb77. Its nodes send idle clients progress every 0.4 s in place of 0.95. A client pings after 0.48 s, and asks a peer 50 to 100 ms later.
It needs no second socket, but it does nothing for a kill, and it sends a fifth more bytes all day. Any stall of 0.2 s would also make a node's idle users shake hands with its peers, though only once a minute.

A spare costs a file, a handshake for each connection, and a ping every 20 s. A phone's radio already wakes each second for progress, so we expect little from that ping. Battery was not measured.
The nodes' cores showed no difference that we could tell from that between cores: 1.50 to 1.58 with spares, 1.56 to 1.76 with the pulse, and 1.71 to 1.88 with neither, on other cores.
The others' p99 is higher with spares, since all users come at once: 25 to 97 ms for 10 to 59, in a follower's loss.

**The check passed in three of five runs.** One missed with the 1,162 ms below. In the other, on the slower cores, the others had 338 ms for 300 and 101 for 100.

## How it is kept safe

- **The node hands out spares.** It knows its peers' zones, files and load, and makes at most 200 offers a second. So no client shakes hands in vain, or amid a storm, and a lone node makes none.
- **A spare shows no token.** It names a node by a random number that only signed-in clients learn, and a node holds at most twice its share of that peer's clients. It is closed before any client is turned away.
- **The hello waits for the spare's last pong.** An older one would make results seem fresher than they are. That round trip also finds a spare that was lost with the node.

## What we got wrong

- A peer that had stalled once, or was pressed, got a flat second before its warning. We took that for the cause of the 1,162 ms. It now gets half as long again as its stall, or 0.65 s.
- A client with no spare still took 3.1 s, as before. It asked the node of its first offer, which an earlier fault had killed. It now tries three. The first runs of the pulse had the same fault, and took 2.1 s.
- One ping amid a storm made a link seem slow, and stretched the second opinion to over a second. A client that seems slow now pings three more times.

## What is left

At the peak, 20,000 files leave spares for only 37% of the users, so [the p99 there](where-the-time-goes.md#on-many-machines) is that of a client without one. The Kotlin client has none.
Behind one address, a spare lands on a random node and may need a few tries. That was not measured.

## Rare cases, as of 0.4.0

- A client that has had no pong for 0.15 to 0.55 s, and has no spare link, opens one, to learn whether the node is silent. It does so once a minute at most, and tries up to three nodes.
- A **warning** comes after 0.3 s of silence, or up to 1 s if that node was late or has stalled lately, and then twice a second.
