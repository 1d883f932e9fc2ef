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

## A new visitor waited 20 s

Strangers part once their commits keep each other waiting. But a visitor that was alone in the scope that all start in was never timed, and could fall behind without bound. A newcomer
then had a place there, and its admission waited for the log's head. On busy cores the other visitor's first result passed 100 ms, so it had moved out and left the costly one alone: that is our reading, and was not traced.
Now a lone visitor is timed too, and leaves once it is busy and somebody waits to be admitted.

## The bound on windows

It was 2 GiB on any large machine, and `school` needs that with 8,333 users. It is now a third of the memory beyond the first GiB, beside a third for tables and a quarter for replaced rows.
Half would leave the collector no headroom. [An earlier design](other-applications.md#refused-starts-and-runs-without-end) let it grow with the users, and would still refuse 500 users of 10 MB each.
Its worry was that a few users could take tens of GiB. So one user's part, the room for work in progress and that for plans stay what they were at 2 GiB.
