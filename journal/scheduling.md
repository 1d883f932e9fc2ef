# Shards, runners and crews

Topic: Latency and load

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
repeated on equal terms. Tallyhouse's update reaches a third of a node's users, so few can overtake it. A commit that misses the busy users is the case for overtaking, which [rear lanes](lanes.md) now do.

Two more switches, with `--node-cores 4`, TLS and an update every 3 s, on the machine alone, four or five updates each:

| | as it was | a crew of 2 for each of 3 shards | progress not put off while a shard is behind |
|---|---|---|---|
| the shards are past the update, median ms | 97 | 81 | 91 |
| deliveries later than 21 ms, thousands | 8.1 to 11.3 | 6.8 to 11.7 | 9.2 to 10.5 |

So a crew's size is rounded up, and progress is no longer put off. The run that switched off a late shard's longer batches did not finish in its time.
Turns, priorities and solitary users were not switched off.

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
