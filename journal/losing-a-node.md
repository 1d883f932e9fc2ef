# Losing a node sooner and more quietly

Topic: The cluster

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

**Problem.** On four half-loaded nodes of one core, a killed node's users were live again after 3.4 s (target 2), and the others' p99 was over 200 ms (100).
A silent node took 5 s (4), and a killed reader paused everyone for more than 0.5 s.

## The floor

On a busy machine a moved user took about 1.25 ms of a node: 0.30 for the key exchange, 0.17 for the rest of TLS, 0.31 to reopen windows, 0.11 to replay, and no other part over 0.08.
Those are a profile's sums over an estimated count of users. Each of three survivors gets 1,333 and has half a core to spare, which makes 3.3 s. **No scheduling reaches 2 s there.**
At `peak`, a survivor gets half as many and has four cores.

TLS was already resumed across nodes. Go cannot resume without a key exchange. Leaving ML-KEM out of resumed ones would save a tenth,
but a server must choose before it has checked the ticket, so a stale ticket would weaken a full handshake. It was not built.

## What was tried

Three loads were used, all Tallyhouse over TLS on PostgreSQL 18, audited, with no wrong result and no reset.

- **Full:** 16,000 users at 1,300 transactions a second, and four nodes of one core, on 13 cores of a shared machine.
- **Slow node:** 600 or 700 users on two nodes. The survivor is built with `-race` and has a core to itself, so it is the bottleneck.
- **Small:** up to 2,000 users and four nodes, with the clients and the database, on two cores.

| Change | Measure | Without | With | |
|---|---|---|---|---|
| A client dials beside a silent node, and leaves when that link opens | small: its users' p99 | 3.2 s | 2.2 s | kept |
| A new reader all but stops handshakes until it has log, for up to 3 s | slow node: the others' p99, ms | 1,136, 925, 1,310 | 647, 854, 774 | kept |
| The Go client keeps its ticket after an abandoned handshake | moved users who resumed TLS, after a storm | 1,284 of 1,412 | all, in each later run | kept |
| The gate rests while a delivery has waited 20 ms or resumes queue (8b5184e8) | slow node: moved users' p99, s | 3.6, 4.7, 5.5 | 5.4, 5.5, 4.5 | taken back |
| | the others' p99, ms | 110, 130, 120 | 122, 134, 66 | |
| | full: both | 5.9 s, 561 ms | 8.4 s, 912 ms | |
| The same for deliveries alone, with rests of up to 7 or 15 times the use | full: both | 4.9 s, 473 ms; 4.8 s, 526 ms | 5.0 s, 433 ms; 5.1 s, 595 ms | not kept |
| The standby takes the lease 50 ms after a reader with a closed port last spoke | simulation: mean time to the lease | 126 ms | 105 ms | not kept |
| A stopping reader names the node that started last, so the lease moves less often | small: a rolling restart's p99, ms | 152, 234 | 227, 250 | not kept |

Shorter timeouts would have done as much as the first row. They would also drop every connection whose own network stalls for 2 s.
A client with one URL still waits 2.8 s, since a balancer may send its dial to the same node. Clients now also leave a node that is wholly silent for 2 s and then recovers.

**Wrong guess.** That the others were late because 128 resumes queued behind the gate. The queue went, and the median moved user was mostly sooner, but neither p99 followed.
One early pair of runs halved the others' p99, and the change was landed on that. The reader's check of time zones, every 10 s, stalls the slow node for about 0.2 s and can decide that figure. The gate's runs on the slow node above were made without that check.

## The table of faults

Each cell is one run: the p99 of the node's own users, and then of the others.

| Fault | Target | Full, with the gate's rests | Small, as kept |
|---|---|---|---|
| a follower is killed | 2 s; 100 ms | 8.4 s; 912 ms | 1.4 s; 208 ms |
| a follower is silent | 4 s; 100 ms | not run | 2.2 s; 31 ms, with only 84 users moving |
| the reader is killed | 2 s; 500 ms | 7.4 s; 2,236 ms | 1.5 s; 694 ms |
| the reader is silent | 4 s; 1,500 ms | 5.0 s; 427 ms | 2.9 s; 622 ms |
| a rolling restart | all deliveries 100 ms | did not finish | 152 to 258 ms in three runs |
| a node restarts | ready in 15 s | not run | 0.5 to 1.2 s |
| all connect at once | 15 s; no stale mark | 10.8 to 14.2 s; one mark in three runs | not run |

The full runs came before the new reader's stop of handshakes. The machine's load average was about 50, and each run's end overlapped the next one's seeding.
The first row without the rests took 4.8 to 5.9 s in the same hour, against the 3.4 s of a quiet machine. The small runs are far from half load on each node, though their two cores were full.
Five of 20 nodes, a pause of 10 minutes and a restart of all were not run.

**Next.** A planned handover of the lease pauses updates for about 250 ms on the small load: 45 to evict, 45 to log in, and 155 until the first commit is through the fence. A standby that had logged in for the stream would save the second part, for one more of the 8 connections.

**Tests.** `TestASilentNodeIsLeftEarlyOnlyForAnOpenLink` and its TypeScript twins, `TestOnlyARefusedHandshakeCostsTheTicket`, and `TestANodeIsTakingOverUntilItHasLogOrForThreeSeconds`.
