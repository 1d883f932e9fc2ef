# Seeing a cluster, and changing it while it runs

## One node describes all

| Option | Why not |
|---|---|
| The browser or `status` asks every admin address | Each must then be reachable from outside, with one password. By default they are on loopback. |
| Put the figures in the statuses that peers send ten times a second | Every node pays all the time, and those messages decide who is alive. |
| **Ask over the peer address when someone looks** | Chosen. It is authenticated already. It costs one TLS handshake a peer every 2 s while a dashboard is open, and nothing otherwise. |

Each node samples its own Prometheus registry for the timeline, so nothing is counted twice and the two cannot disagree.

## `explain` needs the user's token

The first idea was to take any claims at the admin address, as `explain --db` does. But a row count for any query as
any user reads the whole database, one bit at a time, and the admin address has no password on loopback. So the node
verifies a token. Routes show only values that the caller gave, because a policy's subquery is probed with values of
rows that it then hides. The counts still tell about hidden rows, and the docs say so.

## Replacing the cluster secret

With one secret, a cluster splits in two while its nodes restart, and every cursor fails. Two restarts would do for
peers, with a client certificate chosen by what the server accepts. But a node that signs cursors with the new secret
sends its clients to nodes that have not heard of it. So there are three: accept, use, forget.

At first a cursor was only given out with a reset, so an old subscription kept its old one, and the third restart reset
it. Signing with both secrets would not help those from before the first restart. A new cursor at each resume would
cost bytes every day, for an event that comes once a year. So a node sends one only for a cursor that holds under its
alternate secret, with the same position and token. The second restart makes every client resume, and the last node
that it lands on has had that restart, so the third meets no old cursor.

## Draining

A node used to send away 5,000 clients a second, within 2 s. With 19 other nodes that is gentle, and with one or two it
is 2,500 to 5,000 resumes a second each. It is now 1,000 a second, within 10 s.

Three nodes were restarted in turn under Tallyhouse at size `small` (2,000 users, 500 transactions/s, 30 s, every step
audited), on a machine that was busy with other work. No run had a reset or a wrong step.

| Clients connect | p99, ms | resume p99, ms | load average |
|---|---|---|---|
| directly | 12, 21, 10 | 10, 25, 11 | 25, 24, 39 |
| through HAProxy, checks only | 63, 29, 20 | 547, 39, 529 | 27, 26, 35 |
| through HAProxy, down at the first refusal | 15, 55, 190 | 9, 35, 214 | 27, 46, 59 |

A node restarts here in less than two health checks. So HAProxy never saw it down, and likely sent clients to it before
it was ready, which costs them a retry of 500 ms. The last run's figures are probably the machine's load.

## What load balancers broke

- **nginx with `fail_timeout=2s`.** After a rolling restart, 60 clients came back at one every 1.5 s, and 17 or more were
  reset for being away over a minute. nginx lets one request try a server that has failed, and forgives the server when that
  request ends. A WebSocket does not end. With `max_fails=0` the whole test takes 9 s.
- **One URL.** A client left a stale node only for another URL, so behind a balancer it stayed. It now probes its one URL.
  HAProxy could close such connections itself, but then it would also cut off a draining node's clients all at once.

## Server-sent events

They could be a second `delivery.Sink`, with its own copy of applying edits, staleness, token expiry and quotas. They are
instead a Go client of the node's own gateway. That triples the sockets, which is fine for trying a query.

## What status counts

This is the detail that the manual leaves out, as it stood at commit 2557c09d.

If a table's results have waited about 4 s for something in the database, the problems name the table, the cause and the remedy. So do the dashboard and the
reader's log. Causes are a lock, an open transaction, a restore, a copy that keeps failing, and a busy table without a key. A transaction that holds up the first copy is named too, and so is a stopped node whose longer log the reader awaits.
Notes are no problems: they say [what a failover would cost](../docs/operations/failover.md#a-failover-without-a-copy). In JSON they are the reader's `notes`.

| Figure | Meaning |
|---|---|
| state | `ready`; `behind` while it starts or is more than 2 s behind; `draining`; or `down` if the node that was asked cannot reach it. A node that is down leaves the list after a minute, unless it is in the `--join` of the node that was asked. |
| role | The [reader](../docs/internals/replication.md#the-lease), the standby or a follower. |
| commits | Those that changed a published table. Heartbeats do not count. |
| delay | From a commit until the node has written its steps to the sockets, over the last 10 s. Each batch of commits counts once, however many users it reaches, so a bulk change weighs less here than in [`bench`](../docs/internals/bench.md). It includes the difference between the database's clock and the node's. |
| lag | How far behind the database a result may be, by the last heartbeat. It compares no clocks, and is up to about 400 ms when all is well. |
| unconfirmed log | The database's log that the reader has read, and that a majority does not yet have on disk. PostgreSQL keeps this, what it has not yet sent, and the log back to the slot's restart point. |
| log | The node's own log on disk. |
| pool | Connections to the database. |
| windows, children | Live results, and those of them that [inherit](../docs/internals/architecture.md#inheritance). |
| costliest queries | Time spent on first results and on applying commits, over about the last minute. Queries that differ only in their literals count as one. A parent pays for the rows that its children take. Matching, encoding and sending are not included. Rows are those looked at, once for each operator, and memory is what the live windows took when they opened. All three include the policies. A query with over a fifth of that memory is listed however little time it takes. |

The time on commits is an estimate: each node times about 256 users' shares of a commit a second, drawn
at random. A node tells 1,024 queries apart, and counts further ones as `(other queries)`.
