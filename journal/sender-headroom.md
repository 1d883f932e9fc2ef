# Giving PostgreSQL's sender room

## Problem

On an EPYC of family 25, Tallyhouse's `slice` had a p99 of 124 to 314 ms on PostgreSQL, and 9 to 14 on the stand-in. The WAL sender
is one process. It took 0.75 of its core between bulk updates, and a bulk update triples its messages.

It calls `send` for each message, about 80,000 times a second. In a profile 62% of its time was there, and 45% in making and
delivering packets. That part vanishes while TCP's window is closed, because messages then only join a queue.

## Method

A bare reader parsed only the commits' times. Six of them, each with its own slot and way of reading, ran at once under one load:
Tallyhouse's scripts in `pgbench`, with `history` 1 and the 40,000-row update every 3 s. PostgreSQL 18 synced its commits. Each
figure is from one run of 15 to 20 s over loopback, so compare only within a table.

## The floor that was none

On a quiet machine of family 25, at 20,000 tx/s:

| reader | the sender's cores, user + kernel | p99, ms | the update, ms |
|---|---|---|---|
| `pg_recvlogical` | 0.23 + 0.74 | 508 | 316 to 523 |
| ours before: a buffer of 64 KiB, and 4 ms pauses in a large transaction | 0.24 + 0.56 | 150 | 80 to 172 |
| 8 KiB, 4 ms pauses whenever the sender is late | 0.26 + 0.59 | 148 | 84 to 194 |
| 16 KiB, 6 ms | 0.27 + 0.55 | 155 | 78 to 178 |
| the same with binary output | 0.24 + 0.57 | 159 | 25 to 187 |
| 64 KiB, 16 ms | 0.25 + 0.52 | 86 | 21 to 96 |

`pg_recvlogical` wakes for each message, and the sender pays for that. It did not keep up: its median was 143 ms.

Pauses fail because each ends by emptying the sender's queue. The window is then wide open, and a slow sender needs more than
4 ms to fill it with small packets. Our old pause did nothing on the machine that needed it.

## Chosen: read each message a fixed time after it was sent

Each message has the time of its sending. A reader that stays a few milliseconds behind that never empties the queue, so the
window never stays open. On a busy machine of family 26, with reads held back all the time:

| buffer, delay | the sender's cores | segments a second | p50, ms | p99, ms | the update, ms |
|---|---|---|---|---|---|
| ours before | 0.17 + 0.36 | 53,900 | 1.7 | 45 | 4 to 92 |
| 8 KiB, 5 ms | 0.19 + 0.13 | 3,700 | 5.4 | 20 | 9 to 42 |
| **16 KiB, 8 ms** | 0.18 + 0.14 | 3,000 | 7.8 | 23 | 11 to 46 |
| 32 KiB, 12 ms | 0.18 + 0.18 | 7,800 | 10.6 | 19 | 15 to 36 |
| 64 KiB, 16 ms | 0.17 + 0.36 | 43,400 | 11.6 | 23 | 18 to 41 |

The delay must cover two windows, which the last row's does not. It adds to every commit, so it is used only while the sender is
late or a large transaction arrives. 16 KiB leaves more room than 8 for a reader that waits for a core. Loopback's segments are larger than
that, and such a window then stalls for good, so the reader asks for segments of 4,000 bytes. Both are set before it connects.

## From commit to client

**The target of a p99 of 50 ms on family 25 is missed.** `slice` on one node for 65 s on PostgreSQL 18, on such a machine that ran nothing else, in the order shown.
74cc420's `bench` gives each child process its own session, so we built 4179e33 with `Setsid` in place of `Setpgid` in `child_linux.go`. Only the sixth run
was audited, with nothing wrong. None had a reset or a refusal.

| | p50, ms | p99, ms | p99.9, ms | longest, ms | the three updates, ms | the others' worst, ms | the sender's cores | the busiest other session's | CPU-seconds withheld |
|---|---|---|---|---|---|---|---|---|---|
| 4179e33, not `valid` | 23.6 | 793 | 931 | 969 | 353, 265, 283 | 323 | 0.62 | 0.03 | 603 |
| 74cc420 | 8.7 | 111 | 170 | 432 | 204, 145, 153 | 192 | 0.74 | 0.45 | 180 |
| 4179e33 | 4.1 | 119 | 178 | 189 | 154, 188, 141 | 185 | 0.74 | 0.05 | 4 |
| 74cc420 | 4.5 | 77 | 122 | 320 | 125, 77, 127 | 142 | 0.78 | 0.53 | 4 |
| 4179e33 | 4.5 | 178 | 243 | 373 | 184, 251, 176 | 277 | 0.77 | 0.06 | 16 |
| 74cc420 | 5.3 | 108 | 171 | 384 | 182, 80, 147 | 200 | 0.81 | 0.54 | 14 |
| 74cc420 at 25,000 tx/s | 7.5 | 142 | 236 | 440 | 221, 122, 106 | 272 | 0.88 | 0.43 | 7 |
| 74cc420 at 30,000 tx/s | 11.2 | 357 | 737 | 897 | 197, 133, 134 | 200 | 0.86 | 0.34 | 2 |

- The first pair says little, because the host withheld so much from it. In the other two the p99 fell by 35 and 39%, and the p50 rose by 0.4 and 0.8 ms.
- The sender takes no less of its core than before. The looks at the catalogs take half a core more of the primary, nearly nine tenths of it outside the kernel.
- We ran the higher rates to find the most that keeps 50 ms. That was the wrong direction: 20,000 does not.

An earlier series, without the audit, came before the two wrong guesses below were mended. Its host withheld 120 to 515 CPU-seconds in each run.

| | p50, ms | p99, ms | the update's worst, ms | the sender's cores |
|---|---|---|---|---|
| 4179e33 | 13.3, 5.6, 8.1 | 451, 164, 112 | 506, 246, 206 | 0.65, 0.75, 0.70 |
| held back | 21.0, 11.8, 16.6 | 204, 136, 121 | 187, 343, 233 | 0.50, 0.65, 0.55 |

After mending them, two pairs of 22 s on family 26 at a load average of 64 to 83, with `history` 1 and 1,000 users. The engine had changed too.

| | p50, ms | p99, ms | the update, ms |
|---|---|---|---|
| 4179e33 | 35.5, 6.9 | 285, 281 | 310, 85 |
| held back | 5.4, 9.4 | 46, 48 | 62, 111 |

**Nor is it shown that the fence adds at most 1 ms.** At `small` with 300 users, under a load average of 40 to 57, the p50 was 1.5, 3.6 and 1.8 ms
at 4179e33, and 3.1, 3.4 and 8.0 now. That includes reading every 2 ms in place of every 1.

## Wrong guesses

- That a commit sent 3 ms late shows a pressed sender. On a host that withheld CPU it was true so often that the median rose by about
  8 ms. The threshold is now the delay itself.
- That a read of less than three quarters of the buffer has emptied it. The window opens by segments, and a reader that was behind
  got three at a time, just short of that. It now looks at the last message's age.

## Why that showed no gain from commit to client

Three later runs had a p99 of 79 to 122 ms. We timed each commit at five places, on family 25, with `history` 3 and the update every 5 or 7 s.
Each row is one run of about 22 s, with the times of its three or four updates, in ms after their commits.

| | sent | read | applied | through the windows | CPU-seconds withheld |
|---|---|---|---|---|---|
| no narrow window | 222 to 475 | 225 to 478 | 244 to 501 | 283 to 554 | 15 |
| held back | 3 to 8 | 31 to 42 | 71 to 146 | 124 to 327 | 45 |
| held back, mended | 4 to 28 | 10 to 36 | 28 to 55 | 47 to 78 | 3 |
| the same | 4 to 11 | 10 to 19 | 25 to 57 | 49 to 99 | 19 |

So holding back did free the sender, and the reader then held for 30 ms where it meant 8. It learnt the difference of the clocks from any read that it had not
held back, and took a backlog's age for part of that. While it holds, it never sees a fresh message that would correct it. It now learns only from short reads.
The last two rows also have a [cheaper fence](following-from-outside.md#ordinary-commits-need-no-list-of-locks) and other changes to the engine.

We first blamed BBR's pacing. A mock sender showed the same creep with no database, and only where the clocks' difference was still being learnt.
It sends Tallyhouse's messages with 2.5 µs of work between them. On a quiet machine of family 25, with two runs of three updates each:

| buffer, segment, delay | the update's commit is read after, ms |
|---|---|
| the kernel's own | 266 to 331 |
| 8 KiB, 4,000, 2 ms | 4 to 23 |
| 16 KiB, 4,000, 8 ms | 8 to 12 |
| 16 KiB, 8,000, 4 ms | 5 to 8 |
| 16 KiB, 4,000, the time that four buffers took | 3 to 21 |
| 24 KiB, 12,000, 5 ms | 6 to 9 |
| 32 KiB, 8,000, 4 ms | 4 to 7 |
| 64 KiB, 16,000, 8 ms | 7 to 10 |

The choice is wide. We took 24 KiB, 8,000 and 5 ms from its middle: a smaller buffer needs more wake-ups, which a busy host delays, and a larger one
does not close on a slower sender. The runs over [a link with delay](#a-link-with-delay) came before this mend, and have not been repeated.

## Not built

| option | why not |
|---|---|
| Binary output. | It saved 0.03 core and a tenth of the bytes, and needs a second parser for every type. |
| Several slots, each with a share of the tables. | Not measured. `jobs` has half of the transactions and all of the bulk update, and each sender decodes the whole log. The reader would have to wait for the slowest at every commit. |

## A link with delay

At first the buffer grew with the round trip, up to 2 ms. We had no quiet machine with such a link. Through a mock with 1.1 ms, at a load
average of 230, `pgbench` reached only 10,000 tx/s. Both readers kept up. With reads held back the sender took 0.27 core and
the p99 was 203 ms, and without it 0.30 and 41 ms. **That one run shows no gain there**, and we did not find the cause of its tail.

Then we ran the whole peak with the stand-in on virtual machines, whose least round trip was 0.8 to 1.9 ms, and 2 to 11 ms under load.
Each pair ran on one set of machines, once, in the order shown.

| | p50, ms | p99, ms | the update's last delivery, ms | stale marks |
|---|---|---|---|---|
| a50bb32, held back, 180 s | 33 | 1,245 | 3,450 | 484,576 |
| 4179e33, 180 s | 18 | 399 | 2,761 | 188,002 |
| b4c28d2 without a narrow window, 120 s | 16 | 204 | 793 | 5,077 |
| b4c28d2, held back, 120 s | 18 | 231 | 2,231 | 101,069 |

Single runs on these machines differ by more than that: 4179e33 once had a p50 of 30 ms. But all three comparisons point the same way, and there is a
likely cause. The window is sized from the least round trip and is fixed before the connection is made, so it caps the stream just when load makes
the trip longer. So only a primary within 0.25 ms gets a narrow window. **That leaves the sender's cost unsolved across zones.**
A window that can grow, through `TCP_WINDOW_CLAMP`, is untried.

## What is left

Six more runs of 31 s on family 25, with all ten million rows and the update every 7 s. Times are in ms after each of a run's four updates committed.

| buffer, delay, still held after a block for | sent | applied | through the windows | all commits' p99: past the fence, applied | CPU-seconds withheld |
|---|---|---|---|---|---|
| **24 KiB, 5 ms, 30 ms** | 18 to 149 | 62 to 167 | 85 to 187 | 79, 148 | 85 |
| the same | 7 to 51 | 25 to 75 | 53 to 96 | 39, 49 | 37 |
| 24 KiB, 10 ms, 100 ms | 9 to 48 | 36 to 86 | 68 to 131 | 52, 210 | 78 |
| the same | 3 to 20 | 25 to 52 | 47 to 77 | 26, 44 | 3 |
| 12 KiB, 5 ms, 100 ms | 7 to 36 | 42 to 59 | 64 to 86 | 26, 39 | 45 |
| the same | 2 to 35 | 19 to 76 | 47 to 230 | 55, 112 | 14 |

The hosts' noise is larger than the differences, so we changed nothing. With ten times the rows, the sender is later than in the runs above, and a longer hold may help it.

In three runs the tables' writer also stalled for about 100 ms or more. The runs before the heap went onto huge pages had shorter stalls, and fewer rows too.
We suspected that the kernel compacts memory for a huge page, and were wrong. In three alternating pairs of 44 s on a quiet host, with the update every 20 s, it never did:

| | p99, ms | the longest wait to be applied, ms | engine cores |
|---|---|---|---|
| huge pages | 83, 74, 63 | 79, 79, 55 | 2.08, 2.00, 2.01 |
| none | 84, 63, 92 | 57, 31, 53 | 2.24, 2.27, 2.24 |

With huge pages, the update was through the shards after 41 to 137 ms, and its last delivery came after 128 to 165. Five of the six runs had their longest wait in the
second of the first update.
