# Seeing a cluster, and changing it while it runs

Topic: The cluster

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

## Fetching the JWKS, as built

*From [the manual](../docs/operations/security.md), as it stood at commit fe19db2b.*

| What | How |
|---|---|
| A key in the JWKS | Publish it, then sign with it. A node fetches the JWKS about every 30 seconds, and when no key that it knows verifies a token, at most every 5 seconds. Tokens that arrive during a fetch wait for it, for up to 3 seconds. A key may be replaced under the same `kid`. Between fetches, a token that fails under a known `kid` is told to come back if its `iat` is later than the last fetch, and is refused otherwise. While fetches fail, it is told to come back. A withdrawn key stops working at the next fetch, but an open connection lasts until its token expires or is revoked. After `--jwks-max-age`, 5 minutes by default, with no fetch that worked, no key is trusted, and tokens are told to come back. An entry that cannot be read, or is not for signatures, is skipped. A fetch that fails is repeated every 5 seconds, and `status` and `fanlight_keys_trusted_seconds` say how long the keys will last. A node that has run before starts even if the key server is down or gives no key set, and is not ready until it has a key or a JWT secret. A 4xx other than 429 stops its start, as a wrong URL. |

## Rare cases, as of 0.4.0

- An admin address with no password must be on loopback, and answers only to `localhost`, an IP address or the name in `--admin`. That keeps out web pages in a browser on the same machine.
- An hour after its start and then daily, a node waits for `--history`, cuts its log and merges its checkpoint's files. That takes a core and may write the whole checkpoint. A peer that is away meanwhile needs a checkpoint to come back.
- `deploy/release.sh DIRECTORY` builds the packages, the client and the chart from a clean checkout, with their checksums.
- The admin address takes a 64th of the limit on open files, from 16 to 512, and then closes the connection that has been idle longest.
