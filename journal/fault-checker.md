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
