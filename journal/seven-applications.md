# Seven applications at full size

Topic: Latency and load

The target for any application is a p99 of 30 ms on 6 cores, with 25,000 users on three nodes of 4.

## At d8a877a4

One run of 25 to 45 s each, from `go build`. Only `forum` was audited, and none of its 177,450 results was wrong. It was kept back, and this was its first run at that size.

| | p99, ms | cores | |
|---|--:|--:|---|
| `forum` | 10.7 | 5.48 | |
| `helpdesk` | 11.5 | 5.91 | |
| `school` | 11.8 | 3.82 | It had [a regression in opening](surveys.md). |
| `issue_board` | 23.4 | **7.10** | 6 stale marks |
| `auction` | 23.4 | **6.27** | |
| `tracker` | **65.6** | 4.53 | |
| `chat` | **144** | 3.79 | |

## At 1a0a3eb4

[The manual](../docs/performance.md#other-loads) has one audited run of each, on one node's share and a busy machine, so they do not compare with those above.
`auction`'s p99 of 111 ms looked like a regression. One further unaudited pair gave 74 ms for d8a877a4 and 71 ms for 1a0a3eb4, so we take it for the machine. `issue_board`'s 48 ms had no such pair, and its first results' p99 of 950 ms was not traced.

`by_label_id` holds 274 to 276 KiB a subscriber, where its bound is 272. It held 277 at d8a877a4.

## Why `chat` and `tracker` miss with cores to spare

We expected idle cores, and found none when it matters. In each, one commit in 20 s is over 1% of all deliveries, so the p99 is about when that commit's last user has it.
We ran one node's share with that commit every 2 or 0.5 s, with the node on 4 cores and the clients on 2.

**`chat`'s announcement** reaches all 8,333 users, and its last delivery came after 106 to 168 ms. In the one that we sampled every 20 ms, the node used its 4 cores for about 60 ms, and the clients worked for 40 more.
A user costs the node about 15 µs of windows and routing, and as much for the write. The writes alone are 30 ms of four cores, so no change to windows can meet the target.

**`tracker`'s sprint** changes about 10,000 rows and 1,600 results. It is applied to the tables 23 ms after its commit, of which 17 are for the tables and their indexes.
Its windows then take 133 ms of CPU, which is 33 ms of four cores. So even free windows would only just meet the target.

| idea that is not built | what it would save, by the profile |
|---|---|
| Keep an update's derived columns if it leaves their inputs alone | 2 ms of `tracker`'s |
| Compute a changed row's derived columns once for all users | 7 ms of `tracker`'s |
| Edit a table's indexes while its transaction is open | Up to 17 ms of `tracker`'s |

## The cores of `issue_board` and `auction`

The profile of `issue_board`'s commits is flat. By `BenchmarkWorkload`, its dearest query is `org_comments`, with a fifth of the commits' time, and `auction`'s is `incoming_bids`, with a third.
On a node with `issue_board`, opening windows took 23% of the CPU, commits 19%, writes to sockets 10% and the collector 6%. We changed nothing for either workload.
