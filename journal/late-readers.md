# A late reader looks each route up once

Topic: Latency and load

## The problem

A node that is late must not pay more for a delivery than one that is on time. At d8a877a4, on three nodes, a surge of 1.3 times the capacity kept 65% of its deliveries and was current 16 s after.
One of 1.9 times kept 52%, and took 34 s. The targets are 90% and 25 s.

A late user's new routes are [loose](inboxes.md), and a full inbox makes all of them so. The user then searches the log for them. In two profiles, amid a surge and just after it,
finding late users' changes took 16 and 17% of the node's CPU. Applying them took 30 and 20%. The search had three faults:

- It looked up every key in every segment, of which there are about 20 a second at 7,000 transactions/s.
- It looked all keys up again after each commit that added a route, and after each letter and each visit.
- It compared the keys with the commits up to the next letter, and not with the rest of the segment. So it often unpacked and probed every commit.

## Options

| option | verdict |
|---|---|
| Larger inboxes | Not built. A letter takes 48 bytes and keeps its commit unpacked, and a late user's routes turn over and become loose anyway. |
| A Bloom filter for each segment | Not built. It makes a lookup cheaper, and leaves their number. |
| Keep the numbers that were found, as a sorted list | Built first. A page whose route moves at each commit would find and sort its changes again each time. |
| **Keep them as bits, look up only new keys, and give 16 packed segments one index** | Chosen. A key with many changes is remembered, so that it is looked up once. |

The 16 segments are a *shelf*. When the log drops the first, the others get shelves of their own again, so that memory is freed as before. A resume reads the log in the same way.

## Results

One node on 2 cores had 5,000 users of `helpdesk` and 200 transactions/s, on PostgreSQL 18. `pgbench` then added as many as it could for 30 s, without waiting for the disk.
The node was already seconds late with 3,100 more. These are single runs on a busy machine, and their rates differ. Only the last was audited, and none of its 86,698 results was wrong.
We did not find the most that this node carries on time, so none of them shows the target for twice that.

| | added transactions/s | deliveries/s meanwhile, by 5 s | the p99, s | searching, of the CPU amid the surge |
|---|--:|--:|--:|--:|
| before | 6,226 | 13,300 to 19,800 | 28.1 | 14% |
| before | 4,510 | 8,000 to 16,400 | 22.6 | |
| after | 4,731 | 12,300 to 17,800 | 15.4 | 8% |
| after, at 1a0a3eb4, audited | 4,983 | 11,900 to 17,800 | 17.0 | |

What is left of the search is mostly making indexes and the offers themselves. The busiest users still bear nearly all of the delay, since they wait at the last rank: the median was 0.25 s.

## Tests

`findings_test.go` has a seeded test of inboxes whose routes move across shelves, and one that counts lookups. We planted five bugs, and one passed: a key that came after 512 others was lost.
Among that many random routes, some matched every change. `TestARouteIsFoundHoweverManyCameBeforeIt` now fails for it.
