# Shortening a takeover

## Problem

At the peak, everyone's updates paused for 1.5 s when the reader was killed, and for 2.8 s when it was paused.

## Where the time went

`fanlight bench` with `--fault kill:reader@3s+2s --fault pause:reader@15s+4s`, on PostgreSQL 18 at 20,000 tx/s, with three nodes,
`history` 1 and 300 users. Temporary log lines gave the phases. These are single runs, at a load average of about 70 on 32 cores.

| ms | killed, before | after | paused, before | after |
|---|---|---|---|---|
| from the last batch until the lease is taken | 313 | 351 | 971 | 303 |
| evicting, logging in and starting the stream | 27 | 46 | 57 | 55 |
| PostgreSQL reads from the slot's restart point | 92 | 47 | 83 | 40 |
| it sends what the node holds already | 58 | 17 | 45 | 11 |
| the longest delay of a client on another node | 568 | 502 | 1,200 | 416 |

The restart point moves once a second, so the third row differs by chance. The fence's first look takes 20 to 35 ms beside it.

I expected a kill to be noticed at once. But the kernel frees a process's memory before it closes its sockets, which took 180 to 200 ms
for about 1 GiB. A larger node looks paused for longer, so the two faults need one remedy.

## What changed

**Silence.** A reader that waits for the database still sends statuses. So the standby took the lease after 300 ms without any
status or batch, if the heartbeat has stood still too. It waits for twice the longest recent silence if that is more. A takeover that was
not needed adds about 150 ms to a stall that had already lasted 300. Long work keeps its longer lease.

**Skipping.** The stream starts after a commit just before the node's last, which must still be repeated. A fixed distance from the last
would have been simpler, but a commit's record has no bound on its length, and missing it would copy every table again.

## A second round

With 1,000 users, the kills still took 678, 721 and 803 ms on 14 cores that the load had filled. Timestamps in each phase showed that the fence's
first look, on a new session, ended after the first commit had come in two takeovers of three. So the standby now always keeps a warm session, and uses
it until the fence starts. The silence fell to 200 ms, and the restart point moves twice a second. These were not measured apart.
The heap's huge pages came at the same time, and a killed process now closes its sockets in 30 to 100 ms.

## One slot or two

The branch `second-slot` has the other design. Each generation has two slots. The standby copies the reader's into the other, streams from it, and decodes
and drops the commits. When it takes over, it only starts a fence. It is a prototype, and `spare.go` lists what it lacks.

Three runs each, in turn, on PostgreSQL 18 at 20,000 tx/s. Each had two kills and a pause. All 32 cores were allowed, of which other work kept 18 full.

| | one slot | two |
|---|---|---|
| longest delay on the other nodes, reader killed, ms | 252, 272, 305, 334, 419, 468 | 363, 379, 442, 504, 509, 559 |
| the same, reader paused | 411, 428, 512 | 418, 425, 535 |
| from taking the lease until new commits flow, ms | 98 to 199 | 80 to 183 |
| cores of the primary's senders | 0.53 to 0.59 | 0.89 to 0.97 |
| p50 of the whole run, ms | 9 to 11 | 15 to 18 |
| the reader is killed as 20 million rows commit: until the log flows, one run each | 135 s | 7 s |
| and until all are live | 161 s | 79 s |

I expected two slots to win by 110 ms. But the fence's first look is needed either way, and took longer behind thousands of commits that had piled up. Most of the
pause is noticing, which no slot shortens. **One slot stays.** The second costs the primary 0.4 core for good, and the cluster one of its spare connections.
It wins only amid a huge transaction.

With one slot, a kill amid the 40,000-row update takes longer, since PostgreSQL decodes that again.

## Not built

| option | why not |
|---|---|
| Confirming nothing while a huge transaction is open, so that PostgreSQL streams it again and does not spill it. | It would about halve the 135 s. But every other commit since would be sent again too, which for a transaction left open for an hour is far worse. |
| Taking the lease at once from a process whose port refuses connections. | It would save about 100 ms. A firewall that rejects would then depose a working reader again and again. |
