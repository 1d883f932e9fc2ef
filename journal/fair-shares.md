# Fair shares of the cores, and work that has begun

Topic: Latency and load

All figures are single runs on four cores of a busy machine, unless they say otherwise.

## One tenant's reports starved another's query

Beside 100 costly reports, a query of 0.08 s took 3 to 33 s. Its slices each waited for a hundred others, and its rows waited for room behind a hundred more.

| option | outcome |
|---|---|
| The opening that has had least goes first | Not built. After 3 s each report has had 30 ms. A query that needs 80 must then lift all of them to that. |
| Shares by recent time for each query | Not built. A hundred different reports would each have had less than the one small query. |
| **Queries take turns.** Of one query's openings, the oldest and the one that has had least go by turns. | 5.5 s. We had blamed the cores alone, and the query now waited in the line for memory. |
| **And the only start of its query passes that line** | 0.10 s, as it takes alone. |

With `--tenant-claim`, tenants take turns at every priority, and it is a tenant's only start that passes. Without it, a hundred reports of a hundred shapes still count as a hundred.
Only two classes share the line, since work that is passed keeps its memory. With a rank for each further start of a kind, every rank could fill the room once more.

## Overload left some users 30 s behind

`helpdesk` with 2,500 users at 1,500 transactions/s for 25 s, on a node of one core with `GOMAXPROCS=2`, is about one and a half times what that can carry. Most users were
under a second late, and the node reported a lag of zero at times. But 600 runners waited at the last priority, and each held its user's scope.

- A move between screens begins with an unsubscribe, whose runner had the first priority. So its starts passed every brake on new subscriptions.
- Those starts got most turns, used up a slice, and joined the last priority, which got one turn in eight. Work began faster than it ended.
- A runner that had just been handed its scope waited behind up to 800 that had none yet.

Now an unsubscribe has the priority of a subscribe, a runner with a scope goes ahead of those without, and the last priority has five turns in eight once nine wait there.

| | runners that hold a scope, at most | p99 | first results, p99 | deliveries a second |
|---|--:|--:|--:|--:|
| before | 622 | 31.1 s | 32.6 s | 4,192 |
| after | 17 | 6.4 s | 14.8 s | 4,352 |

The three changes were not measured apart.

## Late clients made their node later

An idle client pings after 1.4 s of silence, awaits its own position at 1.5 s, and pings each second while it is stale. At the peak, a collection took these from 250 to 18,000 a second.
Each await cost two visits ahead of all commits, one at once and one after the next proof.

| option | why not, or why |
|---|---|
| A new record, sent ahead of the lateness | Those who would need it are those whose writes are late. Released clients would close on it. |
| Clients back off by themselves | They cannot tell a late node from a dead one. |
| **A flag of the pong,** with a fixed 4 s | It costs each client one ping, and released clients ignore it. A node that dies while it is late is left after up to 5.4 s, in place of 2.8. |
| Also set it for stale tables | A takeover would then hush everyone, and idle clients would stay stale for up to a second after it. |
| **A late node answers an old position with one visit, behind commits** | It helps released clients too. A wait for a recent write is served as before. |

Tallyhouse with 6,000 users at 4,000 transactions/s for 25 s, on one core, is far past twice the capacity. Without and with both, requests took 9.4 and 4.4% of the core, the p99 was 104 and 53 s,
and there were 6 resets and none. Refused subscriptions rose from 71 to 364. Those are single runs on a machine whose speed varied, and 5% of a core cannot explain all of that gain.
In the second run, a quarter of the core searched the log for late users' routes.

`Lag` needs a quarter of the users, so nodes were ready while their busiest users were 20 s late, and drew clients from others. `TailLag` is that of the latest sixteenth.
From 2 s the node is not calm, and from 10 s not ready. A smaller part would let one tenant's costly queries take a node out of its balancer.

## A full node spent a core on starts that it refused

`helpdesk` with 2,500 users needs 280 MiB of windows. With a bound of 140, at 400 transactions/s, admitted users kept a p99 of 25 ms, with no reset or stale mark. But the node stood right at its bound,
so most starts began, did their work and were then refused, every 2 s. Now a start needs a 64th of the bound to be free, and its time to retry is a thousand times its lost work, within 2 to 10 s.

| | cores | opening windows | windows held | deliveries a second |
|---|--:|--:|--:|--:|
| before | 1.53 to 1.75 | 0.49 core | 6,142 | 900 to 980 |
| after, both changes | 0.85 to 0.93 | 0.13 core | 5,048 | 820 to 830 |

The same bytes hold fewer windows. We guess that small starts used to slip in where larger ones failed.

## Windows that need more than twice the node's memory

One node had 1 GiB by `GOMEMLIMIT`, and default flags. 600 users of `school` stayed throughout, at 480 transactions/s. For 45 s, 12,000 more asked for about 2.6 GiB of windows.
The node held them to its bound of 256 MiB, and its resident memory to 852 MiB. Refusals ended as soon as the crowd left, and all the 600 then had their results. None of 10,206 was wrong.
But the 600 were not spared. Their p99 by 5 s went from about 90 ms to between 0.1 and 3.1 s, their moves between screens were refused like anyone's, and **two were reset**. We did not trace those.

With 512 MiB, and 6,000 users' tables seeded through the running node, the live heap stood at the collector's limit with only 450 users. The node took 3 cores, about half of them for the collector,
and 11 subscriptions never got a result. It had 210 MB that was neither tables nor windows. We guess that the seeding left those, and did not check.

## A surge on three nodes

Three nodes shared one core, with 2,500 users of `helpdesk` at 200 transactions/s. With `pgbench` adding 900, the p99 reached 1.7 s, at 4,300 deliveries a second. It then added 1,870 for 30 s, which is 1.9 times that load.
The nodes made 4,800 to 8,400 deliveries a second meanwhile, so a late node pays less for each. The longest delay was 36 s, and commits from about 10 s after the surge had a p99 under 2 s.
Nothing was reset, and 511 subscriptions were refused. The run is unaudited, and we did not find the most that the core can deliver.

## A new visitor waited 20 s

Strangers part once their commits keep each other waiting. But a visitor that was alone in the scope that all start in was never timed, and could fall behind without bound. A newcomer
then had a place there, and its admission waited for the log's head. On busy cores the other visitor's first result passed 100 ms, so it had moved out and left the costly one alone: that is our reading, and was not traced.
Now a lone visitor is timed too, and leaves once it is busy and somebody waits to be admitted.
With five runs of the check at a time on three or four cores, 1 of 10 failed before, at 21.6 s. After, the longest wait of 30 was 0.9 s.

## The bound on windows

It was 2 GiB on any large machine, and `school` needs that with 8,333 users. It is now a third of the memory beyond the first GiB, beside a third for tables and a quarter for replaced rows.
Half would leave the collector no headroom. [An earlier design](other-applications.md#refused-starts-and-runs-without-end) let it grow with the users, and would still refuse 500 users of 10 MB each.
Its worry was that a few users could take tens of GiB. So one user's part, the room for work in progress and that for plans stay what they were at 2 GiB.
