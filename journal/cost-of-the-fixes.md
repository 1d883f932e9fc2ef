# What the fixes of leaks and wrong answers cost the main job

Topic: Testing and measuring

Well over a hundred bugs were fixed after d8a877a4, and some fixes lie on every commit's path: the fence trusts no equal count of dead rows, each tick reads the policies' rows, and a node must cover the revocations before it sends.
So the main job was compared at `slice`, on one node and PostgreSQL 18, in alternating audited runs of 65 s on a 32-core machine that ran nothing else. Both were built with plain `go build`.

| | d8a877a4 | 97aa4207 |
|---|---|---|
| **p99, ms** | 105, 13.1, 14.6 | **134, 16.0, 26.6** |
| p50, ms | 3.9, 3.1, 3.2 | 3.4, 3.2, 3.1 |
| p99.9, ms | 155, 85, 93 | 471, 89, 111 |
| the large commit's last delivery, ms | 248, 105, 118 | 452, 112, 145 |
| users that it does not touch, ms | 87, 20, 29 | 521, 18, 50 |
| engine cores | 2.36, 2.23, 2.23 | 2.41, 2.26, 2.20 |
| memory, MiB | 4,667, 4,452, 4,533 | 4,242, 4,319, 4,262 |
| CPU-seconds that the host withheld | 148, 1, 2 | 5, 1, 1 |
| results audited | 518,699 | 447,280 |

All six were valid, with nothing wrong, reset, refused or stale.

**The new code was slower in all three pairs,** though its median lies within the old one's range. The p50 and the cores did not move, so no steady cost shows. The difference is in the tail, around the large commit.

What this does not show:

- **Whose cost it is.** 97aa4207 also has [the work that was brought over](work-brought-over.md), which once had 36.5 ms on a quiet host for no known reason. Compare a532462a with both to tell them apart.
- **Why the first pair is so much worse.** Each came right after its database was seeded, so the disk may still have been busy. The old code's also had a busy host, and the new code's had not. That is a guess.

## With the bounds on memory and load

The same comparison was made again at 50168650, which has all the fixes.

| | d8a877a4 | 50168650 |
|---|---|---|
| **p99, ms** | 38, 10.3, 12.7 | **232, 12.8, 13.8** |
| p50, ms | 3.5, 3.0, 2.9 | 7.4, 3.1, 3.1 |
| p99.9, ms | 162, 130, 86 | 734, 100, 87 |
| the large commit's last delivery, ms | 278, 204, 102 | 139, 128, 113 |
| engine cores | 2.39, 2.18, 2.11 | 2.42, 2.22, 2.18 |
| stale marks | 0, 0, 0 | 56, 0, 0 |
| CPU-seconds that the host withheld | 21, 0, 0 | 307, 1, 1 |
| results audited | 450,912 | 522,946 |

All six were valid, with nothing wrong, reset or refused. On quiet hosts the new code took 2 to 4% more CPU, and its p99 was 1 to 2.5 ms longer. So it was slower in all six pairs, which is unlikely by chance.
The first pair was the worst again, so give the database a rest after its seeding.

## With grants, and the trail of the catalogs

| | d8a877a4 | a69ac6a0 |
|---|---|---|
| **p99, ms** | 44, 12.7, 17.4 | **84, 17.2, 29.7** |
| p50, ms | 3.5, 3.2, 3.2 | 3.3, 3.0, 3.0 |
| p99.9, ms | 148, 104, 100 | 276, 90, 89 |
| the large commit's last delivery, ms | 290, 131, 137 | 124, 119, 124 |
| engine cores | 2.40, 2.24, 2.27 | 2.31, 2.18, 2.18 |
| CPU-seconds that the host withheld | 61, 2, 1 | 4, 1, 1 |
| results audited | 410,548 | 519,749 |

All six were valid, with nothing wrong, reset, refused or stale. **The p99 is now longer in nine pairs of nine,** while the median, the cores and the large commit's last delivery are no worse. So the cost lies in about one delivery of a hundred, and we have not found which.

To learn whose cost it is, a69ac6a0 then ran beside a532462a, which has the work that was brought over and no fix. The hosts were busy.

| | a532462a | a69ac6a0 |
|---|---|---|
| p99, ms | 90, 21.4, 20.3 | 67, 26.3, 44.4 |
| engine cores | 2.03, 2.21, 2.19 | 2.25, 2.28, 2.33 |
| CPU-seconds that the host withheld | 611, 117, 2 | 261, 77, 3 |

Only the last pair had a quiet host. It suggests that both the fixes and the earlier work have a part, and one pair cannot show that.
