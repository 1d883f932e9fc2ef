# Why storms made connected users late

Topic: The cluster

**Problem.** When one of four nodes was killed, the other users' p99 was over 400 ms. When everyone signed in at once, those who were already live got stale marks.

**Cause.** On one core, a handshake computes without a pause and gives up its place before the next one runs. So the gate never had a queue. Handshakes waited in Go's scheduler instead, ahead of each step
of a commit, and of the goroutine that notices that the node is pressed. That was found by reading, and the change below bears it out.

A profile showed little to save. A moved user took 0.71 ms: 0.22 for the key exchange, 0.22 to reopen windows, and no other large part.

| After 1 or 2 ms of handshakes | Stale marks in the storm | The others' p99, ms | Moved users' p99, s |
|---|---|---|---|
| go on | 16, 4, 998, 3,037 | 440, 416, 748, 637 | 2.0, 1.9, 2.5, 3.4 |
| **wait behind all that is ready to run** | 0, 0, 0, 0 | 98, 188, 208, 91 | 2.1, 2.5, 3.1, 2.8 |
| sleep for 0.2 ms first | 0, 0 | 170, 220 | 2.2, 2.4 |

Each figure is one run of `bench --at-once --fault kill:follower`, with 16,000 users over TLS at 1,300 transactions a second, on four nodes of one core and PostgreSQL 18. The builds took turns on a machine that grew busier.

**Cost.** `TestAStormOfImpatientClientsEnds` took 19 to 35 s on a busy machine, against 14 s on record. Pausing the yields after a long one gave 18 to 30 s, and was not kept.

**Missed.** Moved users are not live in 2 s. Each survivor has about a second of work for them and half a core to spare, and a user who has waited a second dials again.
With the yield, a killed reader's users took 2.8 s and the others 584 ms. A paused node's users took 5.0 s, against a target of 4: clients wait 2.8 s before they leave a silent node.

## Only a node of one core yields

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

**Problem.** On 20 machines of four cores, all users signed in within 23 s at up to 6 attempts, against 14 s and 3 in an earlier release. After 5 nodes were killed, their users waited 23 s at p99, against 10.8 s.

**In small.** Six nodes shared one core, with 12,000 users over TLS, 300 transactions a second on the stand-in, and 3,680 files a process. All users signed in at once, and then two nodes were killed.
Each figure is one audited run with no wrong result, on a machine that was busy with other work.

| `--node-cores` | Build | All signed in, s | Moved users' p99, s | The others' p99, s |
|---|---|---|---|---|
| 1 | 0.2.0, which never yields | 23, 22, 22 | 10.7, 9.8 | 0.9, 0.7 |
| 1 | b3c56ee2, which yields, and has no early dial | 42 | | |
| 1 | 884e2c55 | 44, 36 | 11.1, 9.7 | 1.0, 1.0 |
| 1 | that without the early dial and the new reader's stop | 32, 27 | 6.8 | 1.0 |
| 1 | 884e2c55 without yields | 20, 27 | | |
| 1 | yields, in turns with the next row | 32, 27, 32, 32 | 8.8, 9.5, 10.4, 13.0 | 0.4, 1.3, 1.0, 1.5 |
| 1 | no yields while pressed, and one system call for a sweep | 28, 22, 31, 37 | 14.9, 13.1, 12.0, 12.3 | 1.9, 2.2, 1.6, 1.3 |
| 2 | yields, in turns with the next row | 33, 22, 24 | 10.0, 10.2, 8.5 | 1.1, 2.1, 0.8 |
| 2 | **no yields** | 27, 18, 20 | 6.7, 6.6, 7.5 | 0.6, 0.8, 1.4 |

**Choice.** From two cores on, handshakes have at most half of them and queue at the gate without help. So such a node has the gate of 0.2.0 again.
One core keeps the yield for the gain above, and pays with a longer storm when it is starved. Nodes with several real cores were not measured.

**Wrong guess.** That a pressed node need only rest. It was landed on runs of 23 to 25 s that had not taken turns with the old build, and taken back after those that did.
Its sweep took 4% of the CPU in place of 8%, but was not timed by itself, and went with it.

**What the 20 machines' logs show.** The [early dial](losing-a-node.md) was suspected, but each departure of part of a node's users, but for one restart, came with that node's "deliveries are late". In small it made 261 and 3,546 dials in two runs, and moved 78 and 407 users, so it may add a little.
The reader was not among the five, so no node was taking over. The 19,000 connections were the nodes' limit, which waiting attempts count against: the 15 survivors needed 16,667 each.
The three that ended with about 12,000 or fewer were the survivors whose hosts withheld most CPU. The earlier release's runs were on the stand-in, and these on PostgreSQL with a median delay of 71 ms, so the yield may explain only a part.
