# A quiet idle cluster

Topic: The cluster

With no subscriber, a trial of 0.3.0 found 181 MB of log and 46,000 logins a day. A small database pays for that in backups and in its server's own log.

## What makes them

`pg_waldump` and the server's log showed two sources. A heartbeat is 208 bytes: a logical message and a commit. The reader also logs in every 2 s, to see whether the database's name has moved.
Both have a job. The heartbeat is the lease, which is free after 900 ms, and the proof of freshness, which lasts 2 s and on which readiness rests. Only the first option below was built.

| Option | Log | Why not |
|---|---|---|
| **Beat every 400 ms, within the same lease** | a quarter | Chosen. |
| Beat every second, and renew the lease through statuses | a tenth | A node that cannot hear the reader would see a still row, and take the lease. The fence also counts a second with no heartbeat as unwatched. |
| Renew the row with no message | about a third | The row is unlogged, but its commit is not, and the fence would take that transaction for a change to a role. |
| Stop beating | none | The lease would have to be longer, so takeovers slower, and a node could not tell a balancer that it is ready. |
| Send a cancel request in place of the login | | It is still a connection, and a proxy that routes such requests by their key would hide a move. |

## As built

The cluster is idle once no node has had a signed-in client for `--history`, since until then one may come back to resume. Each status says for how long its sender knows the cluster to be busy, and each node passes on the latest time that it has heard.
A flag in place of that time would never clear, as nodes would keep each other awake. Without passing it on, a node that reaches the reader only through a relay would not wake it. A node of 0.3.0 counts as busy.

An idle reader logs in once a minute, so its proofs may be of a server that was replaced a minute ago. They are good enough for readiness, and no client gets one. A node holds its first client until a heartbeat from after the idle time.
The reader logs in at once when it wakes, and until that login has passed its heartbeats lack the seal, so they renew the lease and prove nothing. Holding the heartbeat back instead would have lost a distant reader its lease.

## What failed

- **A mute reader paused updates for 1.9 s, in place of 0.94 s.** Its standby took the slow row for that of a stopped process. The new reader was idle too, so the mute one took the lease back in the same way. Now a new reader, and one whose peer falls silent, beats at full pace.
- **Autovacuum woke the cluster for a whole minute,** and the first build got only to 107 MB and 16,560 logins. Whatever is not a client now keeps it awake for 5 s.

## Figures

Three nodes of `fanlight dev --db` on PostgreSQL 18, for 180 s after 75 s of settling, scaled to a day. Both builds ran at the same time, on three cores that other tests kept busy. The log includes the server's own.

| a day | before | after |
|---|--:|--:|
| log | 194 MB | 53 MB |
| transaction IDs | 864,480 | 216,480 |
| logins | 44,160 | 2,400 |

In the simulation, the longest pause under each of eight faults of the reader is within 20 ms of that with a client, or shorter.

## What it costs

- An idle reader that stalls has 500 ms before its lease is free, in place of 800. Nobody is subscribed then.
- The first client waits for a login and a heartbeat.
- An idle cluster takes up to a minute to notice a moved name by itself.
- A second node under the reader's own name takes an idle reader's lease, before it complains of the name.
- The reader's queries that write nothing go on, at about 100 a second, and so do the logins at the other hosts of a `--db` that lists several.
