# Checking the promises from outside

Topic: Testing and measuring

## Problem

The audit answers queries with the nodes' own planner and executor, and follows the log with their
source. It also follows one history only. The fault tests needed a judge that shares none of that,
and that works while the database crashes or is restored.

## Options

1. **Ask the database as of each position.** Only the stand-in can, for 60 s, with the same executor.
2. **Check invariants only**, such as a constant sum. A skipped commit keeps the sum.
3. **Order all commits by a lock on one row, and model them.** No two commits would ever share a
   sync or a batch.
4. **Independent lanes, each with one writer.** The writer reads `pg_current_wal_lsn()` after each
   commit, so a position allows at most two states of the lane. Lanes share tables and commit together.

I chose 4, and built no other. It needs no sequence number in the result, so it also judges
`fanlight watch` with one query. Each attempt at a commit carries a fresh nonce, which tells the
writer the outcome after a crash and exposes a delivered commit that did not survive.

## Does it fail?

Bugs planted in the real code, one at a time, each against one fault test:

| bug | verdict |
|---|---|
| the node merges steps for everyone | 14 clients break P5's steps |
| one step in fifty is sent in two halves | 13 clients break P6 |
| every user gets the first user's claims | 21 breaches of P3/P7 |
| the last step of a replay is dropped | 17 faults, and 45 resets for a mismatch |
| stale after 3 s, not 2 | 15 faults, with 2.93 s unmarked |
| a node claims to be fresh at all times | clients stay on a cut-off node, and never turn live |

I expected the last to break the stale mark. It does not, because a node that gets no commits sends
no progress either, and the client marks the result itself.

## What it found

- A reader whose statuses reached its peers while its log did not kept the lease. The slot stood
  for 27 and 30 s more in two tries, and the longest pause was 8.4 s. It now gives way after 3 s:
  the slot let go in 0.2 and 0.3 s, and the longest pause was 4.7 s.
- On PostgreSQL, twenty changes of a role's membership at 400 commits a second skipped steps on
  every client. See `role-changes.md` for why that is accepted.

## Wrong guesses

- That nobody can tell whether a transaction had committed, once a crash has lost its answer and a restore has
  erased it. The checker accepted it unseen, which would have hidden a delivered commit that was never durable.
  The crashed disk can tell, so the tests now recover it at another address first.
- That a resume just past `--history` is reset. A node forgets 512 commits at a time, so an idle
  one replayed much more. The test first got 1,100 extra commits. A later check took those out
  again, and made the engine compare times, since the documents promised the reset.
- That a reset shows every commit that was confirmed before the reconnect. The node may be a few
  milliseconds behind, which showed only on two cores.
- That another user's cursor is a `mismatch`. It reads as a change of claims.

## Two blind spots of the outside recorder

**It never starts a rear lane.** A lane looks at a commit's width only at every 32nd scope, and the recorder's few identities
are spread over four shards: halfway through a run at 45c50a5f, `fanlight_rear_lanes_total` was 0 on all five nodes. So one run used a
build of 7419ec9c with `uncheckedMask: 1, wideSteps: 3` in `usualPace`. Four nodes had started 1,890 to 11,197 rear lanes each
within its first minute. It held through 12 faults and 67 migrations (seed 441076087).

**It misses a quick resume of `fanlight watch`.** Seed 400338606 at 45c50a5f reported two resets `roles` with no change in their span.
A reader that was cut off had doubted a change up to 0/15E712E8. Its successor began before that change, and doubted up to
0/15EABC08. Clients that moved from one to the other got both resets, as the guide says. The recorder allows that after a resume,
but `watch` prints none, so it takes a stale mark for one. These two moved in 1.5 s and were never stale. A library client with
the same positions passed. The rule is unchanged, and the run counts as failed.

## After inboxes, the census and partial tables

These runs had a lighter load than the recorder's default, and all but one were on PostgreSQL 18. None showed a wrong row, a leak or a lost commit.
Two more never got under way: one on overloaded cores, and one for too few commits.

| seed | commit | run | result |
|---|---|---|---|
| 106304981 | before 31cbd8f2 | all faults, on two overloaded cores | 20 resets, two slow recoveries, and the slot late once |
| 527783841 | 49db0646 | all faults, on the stand-in | the slot late once |
| 267068604 | 49db0646 | all faults, with 1 MiB for tables | the slot late once |
| 106304981 | 49db0646 | all disks emptied 14 times, amid 271 changes of columns | two resets |
| 106304981 | 720cfd48 | the same 4 times | held |
| 447080635 | 49db0646 | 17 faults at 3,400 commits a second | held |
| 27456741 | 7d0f1ea3 | all faults, alone on its cores | held |
| 868793635 | 5dc29a91 | 7 faults with 1 MiB, alone | held |

Neither failure is fixed.

- **The slot** was still behind 4 s after the reader was killed. In the two runs that were examined, that followed a huge transaction, on cores that another run shared. It was not compared with an earlier build.
- **The two resets** came when an unread column was added and dropped within 30 ms, and the next write had the table copied. The earlier build resets at any change of a column, which probably hid it. The first run's 20 had another reason, so they may have another cause.

## With the witness and receipts

A model that wrote none of the code added these promises to a copy of the recorder, and changed no existing rule.

| id | promise | how the copy checks it |
|---|---|---|
| W1 | A witness that is late, silent or cut costs only time. | The existing rules, under the faults below. |
| W2 | The witness counts towards the 8 connections. | The existing samples. |
| W3 | It leaves two senders free, and nodes work without it. | Not checked. The flag for `max_wal_senders = 3` was written, but there was no time to run it. |
| R1 | A wait for a receipt resolves only if the database has the commit. | Eight writers roll back one write in 12, and also ask about earlier receipts. |
| R2 | The results then include the write. | A result's position after the wait. |
| R3 | `lost` is never said of a commit that the database has. | The recorder's own slot. |
| R4 | `unknown` needs a write older than the history or the last copy. | Any is allowed once a fault has started a new history. |
| R5 | A wait goes on through an outage, and ends in one of the three outcomes. | It has 60 s. |

Each of R1 to R5 has a planted fault. The proxy delays only the connection that asks for the physical log. Seven faults come amid changes of policies and roles: it is late by 7 ms, 150 ms or 2.5 s, silent for 6 s,
closed with a migration on its way, closed at each try, or silent while the reader is killed. It is also late or closed at random beside all other faults.

Both runs were on PostgreSQL 18, at e59660d8 of the witness's branch. That is before the fixes of the witness's start, which a tester found and the recorder did not.

| seed | options | faults | steps | result |
|---|---|--:|--:|---|
| 137779956 | the copy, with `-owner -clients 24 -light 40 -herd 0 -rate 300 -no-probes` | 52 | 1,668,758 | `BROKEN`, by 690 violations. None is a wrong row, a leak, a gap or a ninth connection. |
| 341468678 | the defaults | 45 | | No verdict: its record was still being checked when the cores were due back. |

In the first, the witness passed 99,080 commits on 76 connections. All 7,525 waits kept R1 to R5: 6,650 were done, 574 lost and 301 unknown. All 95 planted faults were found.

| rule | count | belongs to, by its time and reason |
|---|--:|---|
| D2c, D2-roles-again, D2a | 134, 295, 1 | known-13: an outage or a takeover, under a login that may not read `pg_authid`. A few stale marks long after either were not traced. |
| D2g | 170 | 66 to known-12, which the recorder provokes, as may be some of the 67 amid overlapping faults. The others follow one harmless change at a takeover or in an outage, where known-62 lists only two. |
| D2b | 11 | known-14 |
| F1h | 1 | known-4 |
| D7x, D7 | 37, 4 | **Not listed.** A table with a key was copied after two changes of unread columns, 1.8 s apart, while the nodes were starved: "its columns changed in more than one way". |
| D7x, D7 | 5, 32 | **Not listed.** A table was copied after `TRUNCATE`, `TRUNCATE` and `VACUUM FULL` within 4 s, with no fault. |

Neither copy was compared with 0.3.0, and the first was not reproduced. The second was, later, for a table that had once got a column with a default. A rewrite forgets that default, and was taken for harmless only if
the table's own row had been updated once. The columns alone now decide: `TestATableThatIsTruncatedAndRewrittenNeedsNoCopy`.

**A wrong guess.** That seven cores would hold both runs at once. They were saturated, so the first had pauses of up to 37 s, and the second took 27 minutes for its faults. Checking the first one's record took about 25 minutes of CPU.
