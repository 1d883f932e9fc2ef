# Shards, runners and crews

## Problem

Ordinary commits must be cheap, so a shard applies them to thousands of users on one goroutine. But
one user's subscription, resume or expensive commit must not hold up the rest, and a commit that
reaches thousands of users should use every core.

## What we built

A user who needs anything slow leaves the shard, gets a runner, and comes back by catching up from
the log. The same catch-up serves a resume. Work that turns out to be slow cannot be put down halfway,
so the shard's goroutine keeps that user and starts a successor for the shard.

Catch-up finds a user's changes by key. Each sealed segment of the log is indexed by the first reader
that needs it, so the live path pays nothing for that.

## A wrong guess: giving a wide commit to runners

To spare the users that the 40,000-row transaction does not touch, a shard first gave every user that
was left after 10 ms to a runner. That was about 3,900 users. Each then had to move its routes twice
and catch up alone on the several thousand commits that had queued meanwhile.

Now the shard calls in a crew: its share of the cores applies the commit to those users in place, while
the others wait.

Size `slice`, 45 s, with the primary, the node (4 cores) and the clients on three virtual machines. One
run each. The second also has the changed-column shortcut, no pause between batches, and a first
change to how the reader unpacks a large transaction.

| | runners | crew |
|---|---|---|
| the bulk commit reaches the engine | 249, 254 ms | 165, 208 ms |
| its last delivery | 1,136 ms | 292 ms |
| the longest wait of other users | 906 ms | 352 ms |
| p99 | 574 ms | 206 ms |
| p50 | 6.4 ms | 4.2 ms |
| engine cores | 1.51 | 1.29 |

The design that was meant to protect the other users made them wait longer, because the runners took
the cores that the shards needed.

## Overtaking a wide commit

With the crew, everyone on a node still waited for the bulk update, 80 to 130 ms on 4 virtual cores. Its own deliveries are 0.7% of all,
so the p99 can afford only 0.3% more, and the waiting users were 0.4 to 0.5%.

The runners had been slow because each moved its routes twice and caught up alone. But a user whom no later commit *reaches* has nothing to
catch up on. So the users who owe the wide commit now stay on the shard with their offers. Each later commit is probed once more to find
those that it reaches, and they are paid first. Only one whose routes grow by the wide commit needs a runner. If many do, the shard
waits as before. That is the other side of this trade-off, and `postpone` chooses between the two.

We had the two take turns within one run, bulk by bulk. This is `slice` with TLS and `--node-cores 4` on a 32-core machine, over loopback,
with little else running, and six updates each:

| | all wait | later commits overtake |
|---|---|---|
| the longest wait of other users | 56 to 91 ms | 42 to 56 ms |
| the update's last delivery | 55 to 85 ms | 76 to 111 ms |
| deliveries later than 25 ms, for each update | 6,000 to 8,100 | 5,200 to 7,600 |

We had expected the p99 at `peak` to fall by a fifth, and **we could not show that it does**. There, four updates each way had 245,000 to 354,000
deliveries later than 50 ms with overtaking, and 239,000 to 510,000 without. The network took 14 ms, and applying and routing the update
45 to 70 ms on nodes that had just started, so others were late before overtaking began. We kept it because untouched users have the tighter
target, and because their wait no longer grows with the number of users that a commit reaches.

## Taking overtaking out again

We switched it off and on within one run, at `slice` with TLS, `--node-cores 2` and the update every 4 s, five updates each way. Two other
benchmarks shared the 32-core machine (EPYC, family 25) and overloaded it, so only this node of the three kept a usual p50.

| | overtaking | crew, and all wait | the shard alone |
|---|---|---|---|
| deliveries later than 21 ms in an update's second, thousands | 11, 16, 19, 24, 39 | 13, 15, 16, 16, 19 | 16, 17, 17, 23, 44 |
| the longest delay in that second, ms | 172 to 950 | 126 to 155 | 180 to 1,245 |

The two overloaded nodes showed no gain either. So overtaking went, with the second probe of each commit and the flag that every new route had to set.

**It has a price that this test did not show.** When 18,000 users each watch a total that one commit changes, a bystander now waits for all of them:
150 to 260 ms at a load average of 250. With overtaking it had waited 38 to 100 ms, at a load average of 63. That was found afterwards, and was not
repeated on equal terms. Tallyhouse's update reaches a third of a node's users, so few can overtake it. A commit that misses the busy users is the case for overtaking.

Two more switches, with `--node-cores 4`, TLS and an update every 3 s, on the machine alone, four or five updates each:

| | as it was | a crew of 2 for each of 3 shards | progress not put off while a shard is behind |
|---|---|---|---|
| the shards are past the update, median ms | 97 | 81 | 91 |
| deliveries later than 21 ms, thousands | 8.1 to 11.3 | 6.8 to 11.7 | 9.2 to 10.5 |

So a crew's size is rounded up, and progress is no longer put off. The run that switched off a late shard's longer batches did not finish in its time.
Turns, priorities and solitary users were not switched off.

## Overtaking again, by lanes

The first overtaking probed each later commit to find the debtors that it reached, and needed a runner for any whose routes had grown. In `chat` all of them grow.
Now each route has its user's *seat*, and each seat a lane. The crew's users are put behind, the shard goes on for the rest, and then goes through the same commits
again for those behind. Nothing depends on what the wide commit did to a route. A second wide commit meanwhile is waited for.

With 18,000 users who each watch a total, on 4 cores, six updates each on a busy machine:

| | all wait | lanes |
|---|---|---|
| the longest wait of three bystanders, ms | 30, 89, 95, 96, 104, 151 | 5, 12, 18, 21, 27, 30 |

With huge pages they later waited 14 to 293 ms, most of it before the crew began. That node's heap was too small to be [touched ahead](full-cores.md#touching-the-heap-ahead) by much.
With at least 64 MiB touched, and the crew called at once for 512 users or more, ten updates gave 0 to 55 ms, and 112 ms once. By the node's own clock they were 6 to 54 ms, and the last
total left after 81 to 149 ms. The node's peak memory grew by 146 MiB over the ten, against 125 MiB over six at the start, so the target of 100 MiB is not shown.

Overtaking takes cores from the crew. We had five settings take turns within one run, update by update. This is the time from the end of routing until the crew is done, as the median of
five, with `--node-cores 4`. `slice` had the stand-in and `history` 1. `chat` had PostgreSQL and a third of its users.

| the shard overtakes every | the crew [yields](full-cores.md#go-does-not-look-at-its-sockets) every | `slice`, ms | `chat`, ms |
|---|---|---|---|
| 1 ms | 0.5 ms | 76 | 108 |
| 10 ms | 0.5 ms | 56 | 108 |
| **10 ms** | **2 ms** | 56 | 101 |
| 10 ms | 0.5 ms, by `Gosched` | 57 | 90 |
| never | 2 ms | 51 | 105 |

Each shard used to have a crew of its own, six goroutines on four cores. One `chat` commit ended on the three shards after 94, 131 and 149 ms. One crew takes their jobs in turn, and they end together.
It starts with the users who were offered the fewest changes. We did not measure that order by itself.

## Routes stay seated

A runner moved all of a user's routes to a private index and back, under the shard's lock. That was 9% of a node's CPU in `auction` and `school`, and 7% in `issue_board`.

| option | outcome |
|---|---|
| Run short requests on the shard | It saves the moves only for requests that take less than they do. Not built. |
| A private index for good, and a summary of it on the shard | Twice the memory for routes, and a summary loses the spans. Not built. |
| The shard notes which routes of an absent user are hit | A runner could then never pass the shard, or catch it. Not built. |
| The runner lists its routes' hashes, and takes those that a commit reaches | Chosen. What is left in `auction` is 2%, and little of it under the lock. |

In `school`, some users also had over 64 routes with equal values, and so [stayed with runners](one-costly-connection.md#many-shapes-of-filter). Counting their routes again at each batch was a sixth of the node's CPU.
A wide commit pays for such routes only once, so they now count as 8 towards the 64, and in full towards a second bound of 2,048.

## Smaller choices

- **Three shards on four cores.** Each shard probes every change. With four, probing took 5.0 of 53.6
  CPU-seconds in 30 s. With two it took 2.2 of 39.1, on another machine. But in five minutes at `peak`
  two shards were over 256 ms late in about ten times as many batches as the store was: they had no
  room for the collector and for stolen CPU time. So there are three, and one that is behind lets more
  steps share a socket write. That did not help measurably: the p99 of one five-minute run went from
  1,033 to 972 ms, and the worst delay from 13 to 28 s. See [the collector](collector.md).
- **No pause between batches.** Shards first slept to 2 ms between batches, to save wake-ups. The
  reader already [batches](cost-of-following.md), and CPU did not rise without the pause.
- **64 connections to a set of windows.** All anonymous visitors have one security context. Without
  the cap they would all be on one goroutine.
- **At most four shards.** At `slice` on 32 cores, in three alternating runs each, `545ba1f` with eight had a
  p99 of 43, 46 and 57 ms on 2.49 to 2.58 cores. `33f20a3`, with four and some other changes, had 50, 53 and 56 ms on 2.25 to
  2.41. We had expected the shards' wake-ups to explain why a node takes 2.5 cores there and 1.3 on a machine of 4. They
  explain little of it, and eight may be slightly quicker.
- **A flat table of keys.** Go's map took three or four cache misses for a route's key, one after another. Routes without spans are now a list and not a tree.
  Two nodes of one cluster ran one kind each, and we compared each with its own socket writes. Routing, adding and removing took a quarter less in `issue_board`, and a tenth less
  at `slice`. That is one run each, without huge pages. An earlier pair of separate runs at `slice` had routing a third dearer.
