# Storms, and sending load where there is room

Topic: The cluster

## Problem

At the peak, the users of a killed node waited 35 s, and 840,000 users who signed in at once collapsed 50 nodes for good.
An overloaded node said that it was ready, and a restarted one stayed empty.

The collapse fits on two nodes of one core with an RSA-4096 certificate: `TestAStormOfImpatientClientsEnds`. Before this
change, 8 of its 2,000 impatient clients got through in 2 minutes, and none of 100 real ones, after 17 attempts each. Now the
whole test takes 18 s, and the real ones make 2 attempts.

## Why 700 handshakes took over 1.5 s on idle machines

They did not. `bench` gave user *i* to worker *i* mod 20 and to node *i* mod 20, so one worker had all of a node's users. One
machine of 4 cores made all 12,500 handshakes together, and each got its next turn after all the others.

The guesses were the listen backlog, lost SYNs and the tunnel. Timing each phase ruled them out. TLS, the upgrade and the hello are one
round trip each, and took the same 3.5 s at p99, while a node's handshakes waited 3 ms for a core on average. The timeline named the same
worker in every second of a fault. With users mixed, TCP takes 50 to 95 ms at p99.

## The client

| option | outcome |
|---|---|
| a timeout that grows for each URL (before) | With 20 URLs the offered work stays flat for 28 s. |
| a timeout that grows for the client | 12 s and 31 s in two earlier experiments. It still throws work away. |
| one attempt of 15 s | 7 s and 10 s there, but a paused node's kernel accepts connections, and costs all 15 s. |
| **keep the attempt, and start another beside it** | A silent node costs about a second, and a busy one loses nothing. |

Further attempts first came after 1, 4 and 13 s. Users behind a slow node then waited for the fourth: 14.6 s of a p99 of 17 s when
5 nodes were killed. They now come after 1, 3 and 7 s. A client that was never served waits three times as long. With 2 s, its second
sockets ran the workers out of files when everyone connected at once.

Patience with a silent node was as long as connecting had taken. After a storm that is many seconds, for the life of the connection. It
now falls to four round trips at the first good pong.

Sending the hello with the upgrade request would save a round trip in Go. Browsers cannot, and the WebSocket standard forbids it.

Resuming TLS saves the signature and the check of the chain, and not the key exchange, which with ML-KEM is half of what is left.
Tickets under keys from the cluster secret would cost TLS 1.2 its forward secrecy, so only 1.3 shares them.

## The node

| option | outcome |
|---|---|
| a limit on sockets in their handshake, with the rest in the kernel's queue | Not built. A few idle sockets would hold every place, and the kernel's queue is in order of arrival and hides who has gone. |
| places only while computing, in order of arrival | Not built. Under overload, a client with a fixed timeout reaches the front just as it gives up. |
| **the same, newest first once the queue is long, and hang-ups dropped** | |
| refusing with a time to retry | It takes the handshake that it is meant to save. |

That moved the queue into the engine. Five of 20 nodes were killed in each of these runs, one run a row:

| | p99 of the users' wait | the others' p99 |
|---|---|---|
| the gate alone, two runs | 29 s; 55 to 74 s with 165 resets | 10 s; 7 s |
| and scopes reach a shard through an inbox, a resume that has begun is finished first, handshakes stop while resumes queue | 17 s | 2.3 s |
| and resumes yield to late deliveries, attempts come sooner, a replay's search of hashes interpolates | 10.7 s | 0.9 s |

The changes within a row were not measured apart. Goroutine dumps showed runners holding their turns while they waited for a shard's
lock, so three turns did 0.58 cores of work. With the inbox that node's did 1.06. A resume that used up 2 ms went behind a thousand
others, and had more to replay at each turn.

Stopping handshakes is better than queueing resumes, because a client in the gate tries other nodes and one that has signed in does not.
So slow machines get fewer users, with no refusal.

## Moving clients

| option | why not |
|---|---|
| close with a time to retry | It is a refusal. A client with one direct URL would be cut off again and again for nothing. With 20 nodes, 18 of 19 land on another full one. |
| name a URL | A node could send a token anywhere, and would tell private addresses. |
| learn a node's public name from `Host` headers | A restarted node has no clients to learn from. |
| protocol version 3 | A new client would be refused for good by an old node, and the first pong comes before the hello. |
| **advice with a hash of the name, asked for in the URL, and the client opens the new link first** | |

The node that receives decides, in its pong, so late gossip cannot overfill it. Shares count connections and not CPU, which on shared
machines follows the host. The price is that a weak node is found only by being overloaded. It then asks for nobody for 5 minutes, and
may be overloaded again after that.

A wrong guess: that leaving a stale node for any ready one is safe. When the reader was lost, all nodes hovered around 2 s. About 75,000
clients moved, many on looks that had queued for 9 s, by when they were live. Now a look ends when the results turn live, and a node says
to stay unless a peer is not late at all. That was not measured again on separate machines.

## A collapse with no fault

The first version of all this did worse at `peak` than having no advice. On machines with about one core to spare, a collection and the bulk
transaction made one node's tables 2 s stale. Its 9,483 clients left within seconds, their resumes made the next node stale, and so on.
Their looks at other nodes filled all to 19,000 connections. The run had a p99 of 43 s and 31,965 resets, and had not recovered after 80 s.
4179e33 on the same machines had a p99 of 313 ms in a shorter run, in which no node came to 2 s.

The mistake was to treat a stale node as a broken one. One that hears its peers now asks its clients to stay for 8 s, and
nobody is sent anywhere unless half of the peers are calm.

## Not solved

- A resume costs about 2 ms on these machines, half to open its windows and half to replay. A node has about one core to spare, since the
  tunnel and the machine's own services take another. That sets the 5-node figure, and the others' p99.
- The reader takes its share of a failover like any node, and in two runs then lost thousands of its own users.
- A client that dials a node which is still starting is refused, which `bench` counts.

## An attempt with no answer

*From [the manual](../docs/reference/protocol.md), as it stood at commit fe19db2b.*

| the client sees | both libraries do |
|---|---|
| an attempt with no answer | It keeps that for 45 s, since it may be in a busy node's queue. It starts another beside it after 1 s, or 3 s if it has never been served, and then after twice as long each time, up to 10 s. Each wait is up to half as long again. The first to open gets the hello. A browser makes one attempt at an address at a time, so with one URL it keeps each for three times that wait, doubled for each that has run out, up to 45 s. |

## The thresholds of moves and storms

*From [the manual](../docs/operations/running.md), as it stood at commit fe19db2b.*

| A node | What happens |
|---|---|
| has 10% and 50 connections fewer than the mean of the ready nodes, for 2 s | It asks for clients until it is within 2%. The fuller nodes send them, at the rate that would fill it in 30 s. |
| has deliveries more than 2 s late, for half a second | It is **overloaded** until they are within 0.5 s, and fails `/readyz`. If at least half of the others are ready and not late at all, it refuses newcomers with a time to retry, and sends those a tenth of its clients a second. Afterwards it asks for none for 5 minutes. A migration that rebuilds many windows can make all nodes late together, so let your load balancer use them all when none is ready. |
| has a client over three quarters of `--history` behind | That client stays, since another node would reset it, if this one is ready or at its recent pace will catch up within `--history`. Otherwise it may move, and then gets the reset `expired`. |
| has stale tables, and still hears most nodes | Its clients stay for 8 s, marked stale, since such a stall usually passes. |
| is stale or overloaded, and most others are late too | Its clients stay, marked stale. |

Deliveries count as late if [a shard or the pool](../docs/internals/architecture.md#who-does-the-work) is, or a quarter of the node's users and at least eight. So a few costly users cannot make a node overloaded.
It is also overloaded once a sixteenth of its users are 10 s late, and until they are within 2 s. While they are over 2 s late, no node sends it clients.

- Handshakes take at most half of the cores. One holds a place only while it computes, so idle and slow sockets hold none.
  Those that have begun go first.
- Once the queue is half a second long, the newest is next, so that even clients with a short timeout get through. On Linux, one
  that has hung up is dropped before its handshake.
- While deliveries are 50 ms late or the tables are 0.4 s old, handshakes get a quarter of that, and resumes and new
  subscriptions about a quarter of the cores. New subscriptions are also held back like that while handshakes wait.
- While deliveries are 0.3 s late, a node that hears most others tells a client that pings to keep quiet for 4 s.
- While 128 resumes wait, handshakes all but stop. The clients in the queue then try other nodes too, so a slow node gets fewer.

## Rare cases, as of 0.4.0

- The keys of the tickets come from the cluster secret, change daily, and are accepted for 7 days.
