# Why storms made connected users late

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
