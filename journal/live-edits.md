# Edits over server-sent events, and how they resume

Topic: Clients and sign-in

## The problem

A team with no client library had `/live`, which sent a whole result at each commit. An adopter's map of 250 vans cost 21 MB in 20 s there, and 115 kB on the binary protocol. A stream had one query, and began again after each cut. The aim was under three times the binary bytes.

## A resume needs rows that the node does not have

A resume proves itself with a hash of the rows. `/live` is an ordinary client inside the node, so it can put that hash into each event's ID. But the next node starts with the hash alone, and cannot hash the result after one more edit.

| option | outcome |
|---|---|
| Sign the ID, and skip the hash | Rejected. The hash is what catches two nodes that order ties differently, or a result that was stale. |
| Replay blind, and subscribe a twin to get rows | It doubles the work, the twin's ties may differ, and events before it arrives could have no ID. |
| Have the caller send its rows, or compute the hash | That is the client library again. |
| The engine computes the old result anyway, to check the hash. Let it hand that over. | Chosen: the hello's flag `recall`, and records of held rows. It gives only rows whose hash the asker has, under a valid cursor. |

## The ID is on every event, so it must be short

Estimated, not built: a cursor for each query costs about 60 characters each, on every event. Sending an ID only once a second would be cheaper still, but then each caller must skip events that it has applied, and with `merge` it could not.

So one cursor covers the list of queries, with the same signature as any other over a digest of all their digests. A node that resumes turns it back into one cursor for each query. A query then costs 7 characters. A seal that is not right is passed on as it is, so the gateway gives the reset its usual reason, and nothing is decided twice.

By the same estimate, the old event's form with an ID would have missed the aim. Steps lost their `event:` line and their `fresh_until`, and an edit is a list of four. Progress comes only for a gain of 400 ms.

A planted bug that took any seal was caught. A tester found that an error before the first event did not name its query, which a caller with 100 of them needs.

## Figures

One run on three busy cores, with the stand-in. A step is timed from before its commit.

| vans | moves | bytes | binary | first result | median step |
|--:|--:|--:|--:|--:|--:|
| 10 | 50 | 12,565 | 5,802 | 3 ms | 1.3 ms |
| 250 | 1,000 | 247,440 | 114,908 | 6 ms | 1.5 ms |
| 10,000 | 50 | 942,755 | 825,817 | 44 ms | 2.4 ms |

The test commits as fast as it can, so it has less progress than 20 s would bring: at most 50 events of about 190 bytes. Short cells make the ratio worse, since an event costs about 150 bytes without them.

Each step hashes the whole result that it changes. That is the 1 ms between the last row and the others, and it would limit a result of 10,000 rows to about 1,000 steps a second for each core.

## Rare cases, as of 0.4.0

- A map of 250 vans costs 247 kB over 1,000 moves, for 115 kB on the binary protocol. `TestAMapCostsUnderThreeTimesTheBinaryProtocolsBytes` in `e2e` logs that.
- A caller that closes its half of the socket cannot be told from one that has gone. Its stream ends at once, and `POST /query` gets 5 seconds more.
