# Shortening a takeover

Topic: The cluster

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

**Silence.** A reader that waits for the database still sends statuses. So the standby takes the lease after 300 ms without any
status or batch, if the heartbeat has stood still too. It waits for twice the longest recent silence if that is more. A takeover that was
not needed adds about 150 ms to a stall that had already lasted 300. Long work keeps its longer lease.

**Skipping.** The stream starts after a commit just before the node's last, which must still be repeated. A fixed distance from the last
would have been simpler, but a commit's record has no bound on its length, and missing it would copy every table again.

[A warm standby](warm-standby.md) later cut the round trips.

## Not built

| option | why not |
|---|---|
| A second slot that is already streaming to the standby. | It would save the last three phases, about 110 ms, and none of the first. It costs the primary a second sender all the time, at 0.3 to 0.8 core, and takes the second seat, which a takeover needs. That is arithmetic: it was not measured. |
| A restart point four times a second. | It would save about 40 ms. Each makes the sender sync files, while every commit waits. |

## Rare cases, as of 0.4.0

- **A restart point** for the slot is logged each second while the log grows quickly, which shortens a takeover. That takes version 16, and `EXECUTE` on `pg_log_standby_snapshot` for the setup's login.
