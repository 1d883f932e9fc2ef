# Giving PostgreSQL's sender room

Topic: Following PostgreSQL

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
that, and such a window then stalls for good, so the reader asks for segments of 4,000 bytes. Both are set before it connects. The delay has since [become 2 to 8 ms](path-of-a-commit.md#holding-reads-back).

## From commit to client

**The target of a p99 of 50 ms on family 25 has not been shown.** `slice` on one node for 65 s, without the audit, alternating with 4179e33 on
such a machine. Its host withheld 120 to 515 CPU-seconds in each run. This was before the two wrong guesses below were mended.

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
the trip longer. So only a primary within 0.25 ms gets a narrow window. A more distant one now gets [a window that follows the sender](steering-the-window.md).

## The rule, as built

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

PostgreSQL sends the log from one process, and packets cost it more than rows do. So when it falls behind, or sends a large
transaction, the reader reads each message 2 to 8 ms after it was sent, by how late it is. Messages then leave in full packets. At 20,000 commits a second, 8 ms took the
sender from 0.85 to 0.53 of its core. It always does so while commits come [from the physical log](../docs/guide/postgres.md#rows-from-the-physical-log).

This needs Linux, and TCP with a round trip of at most 15 ms. Beyond 0.25 ms the reader narrows TCP's window to the sender's pace instead, which can take two round trips to follow a change.
[Performance](../docs/performance.md) has the delays from commit to client.
