# A node whose cores are full

## Problem

`issue_board` at `large` had never been run. Its first run, on one node of 4 cores with a third of the users, had a p99 of 1.2 s. Outside collections
each second's p99 was 8 to 22 ms. The node needs 2.3 cores, of which opening windows takes 0.7. Every 14 s it marks 3 GB for 3.4 s, which takes one more core, and
write barriers take half of another. So for a quarter of the time it has slightly too little, and what matters is who waits.

## Method

`fanlight bench` on PostgreSQL 18 with `--nodes 1 --node-cores 4 --users 8333`, for 16 or 21 s, with the large transaction every 5 s. Each run had 14 cores of a 32-core
virtual machine to itself. The other cores were busy, and the same work varied by half between runs. Temporary log lines gave each batch's delay, and each user's time off
its shard. Each figure is one run.

| change, each on top of the last | p99, ms | p50 in a collection, ms | what the log lines showed |
|---|---|---|---|
| none | 1,229 | 27 to 70 | |
| [routes stay seated](scheduling.md#routes-stay-seated), huge pages | 791 | 39 to 74 | |
| no huge pages; begun work first, and one turn in 4 for new | 164 | 26 to 49 | Commits reached the store 40 ms late. |
| yielding through the poller | 300, 454 | 15 to 29 | The store was on time. 100 users a second were off their shards for 170 to 490 ms, for 11 to 16 ms of work each. |
| one turn in 16 for new; no waiting in an old queue | 67 | 12 to 23 | 30 users a second were off for over 40 ms. |
| begun work held back while the crew works | 325 | 25 to 213 | Users whom the wide commit had taken off waited longest. The machine was also busier. Undone. |

## Go does not look at its sockets

Go polls the network when a core finds nothing to run, and otherwise every 10 ms. `runtime.Gosched` leaves its caller runnable, so it never causes a poll. A commit passes
through a socket or a timer's file about four times before it is in the store. With every core busy, each of those took up to 10 ms, also during each wide commit.

| option | outcome |
|---|---|
| Leave a core free | It costs a quarter of the crew, and the collector takes another. Not built. |
| More threads than cores | [Tried before](collector.md#what-we-tried), with no gain. |
| Read the log in blocking calls | It wakes [the monitor thread](monitor-thread.md) at each read. Not built. |
| Sleep for a microsecond | A timer that is not yet due makes the poller wait a millisecond. Not built. |
| Wait for an `eventfd` that was just written | Chosen, as `nonblock.Yield`. The caller runs again only after a poll, so it also goes behind everything that is runnable. |

Every 0.5 ms, that made the crew about a tenth slower than `Gosched`. Every 2 ms we could not tell them apart.

## Finish what has begun

A user stays live on its shard until its first turn, and is off it until its last. Slices of 2 ms in rotation are fair to first results, but they put hundreds of users
off their shards at once. So work that holds up live results goes ahead of new work, for up to 100 ms. First results then take the wait: their p99 went from 1.1 to 2 s in these runs.

Three things let users in too early:

- An unsubscribe had the first priority, and a move to another screen starts with one.
- New work had one turn in 4, so that costly queries could not starve it. But a move takes about four slices in a collection, so begun work still piled up.
- A user whom a commit took off the shard waited for the turn that an earlier subscribe had queued for.

## Touching the heap ahead

With huge pages, `tracker`'s 10,000-row update reached the store after 60 to 119 ms, where it had taken 37 to 41. A node's heap grows for its first minutes, and this host takes 6 ms for the first
touch of each huge page. That showed as time in the allocator, a tenth of the node's CPU.

[Touching all memory beforehand](collector.md#what-is-left) had failed, as the host took it back. Now a goroutine has the kernel fill the next eighth of the heap, from 64 to 192 MiB, which
the process then keeps. The work is the same, and no commit waits for it. Two nodes of one cluster ran with and without it, for three full updates:

| ms after the commit | without | with |
|---|---|---|
| the store has it | 44, 53, 55 | 23, 25, 28 |
| the crew is done | 110, 124, 130 | 69, 84, 98 |

Both also [made their index keys before the commit](large-transactions.md#staging). We did not note which of them was the reader.

## The five workloads

Each figure is one run at `large` on three nodes, as in [the performance page](../docs/performance.md#other-workloads). Between the two commits, windows also came to keep less, and the store and the windows to fetch ahead.
So this page's changes are only part of the difference.

| | p99 at `13d09c1`, ms | at `79786c8` | engine cores at `13d09c1` | at `79786c8` |
|---|---|---|---|---|
| `school` | 76 | 7.2 | 7.3 | 2.8 |
| `auction` | 135 | 13 | 7.5 | 5.3 |
| `tracker` | 115 | 41, 45 | 4.9 | 3.6, 3.4 |
| `issue_board` | not run | 42 | | 7.2 |
| `chat` | 147 | 89 | 4.1 | 3.1 |

`school` was written by a model that had not seen the planner, and its 76 ms was its first run.

We did not build routing before the commit, or once for the node. Routing is 5 to 12 ms of a wide commit, and already uses three cores. In `chat` the store has the commit after 9 ms and routing ends after 17. To meet 50 ms, a user could then cost
20 µs, of which the write takes 14.

## Wrong guesses

- We expected the large transaction to set this p99. It makes 0.1% of the deliveries.
- We expected huge pages alone to shorten marking by much. It took 2.9 s against 3.5, and `chat` did not change.
- We took a fresh allocation to be untouched. If its first page was used before, `make` clears all of it: 8 of 100 starts of a node did, and none of 100 with a `strings.Builder`'s room, which is never cleared.
