# Rear lanes: a wide commit or a hot row holds up only those whom it reaches

Topic: Latency and load

[Inboxes](inboxes.md) have replaced lanes. The code is at 720cfd48.

## Problem

A shard had one position, so all its users waited for each wide commit. A hot row was worse: the crew flushed every user after every commit,
so a backlog never got cheaper. When 300 commits came at once to a row that 6,000 users watch, on two cores, a bystander waited 14.5 s.

## Options

| | Outcome |
|---|---|
| Give the commit's users to runners, or probe for debtors | [Both lost before](scheduling.md). |
| One goroutine, two passes: the shard goes ahead while its crew works, then turns back for those behind (`cc7ecc0e`) | Read, and not rebuilt. Nobody goes ahead during the second pass, and a second wide commit is waited for. So it does nothing for a hot row. |
| An inbox for each user, and one pool of workers | Not built. A commit may change a user's routes, so what was routed meanwhile is incomplete, and each such user must catch up alone. |
| **A lane is a loop of its own, on the shard's index** | Chosen. |

A lane has members, a position, a pin, timers and a goroutine: all that a shard had, but for the index. A route carries its user's seat, and a table gives each
seat's lane, so changing lanes moves no route. The users whom a wide commit reaches get a new lane, which ends when it has caught up with the front one.

- **Those who have applied the commit go too.** A lane works alone for 2 ms before it knows that a commit is wide. If those users stayed, each commit to a hot row would cost the front lane 2 ms again.
- **Only a lane's first commit is flushed user by user.** Later ones are a backlog. They are applied for up to 200 ms, and the crew then shares out the writes.
- **Smaller crowds count together.** Commits that reach 32 users or more are wide once a batch has 512 such steps. These two numbers are not tuned.
- **A rear lane splits too,** so a user who was caught by one bulk update does not stay among a hot row's watchers.
- **The crew yields** each millisecond, by `nonblock.Yield`. Go looks at its sockets only when a core is idle, or every 10 ms, and `Gosched` does not make it look. We did not measure that by itself.

## What it assumes

| Assumption | Test that fails without it |
|---|---|
| A probe never reads the target of another lane's route, as a crew may be changing it | `TestWideCommitsAmidNarrowOnes` |
| A rear lane probes each later commit itself, after its members' routes have moved, and has its own timers | `TestLaterCommitsOvertakeAWideOneAndReachItsUsersAfterwards` |
| It ends only at or past the end of the front lane's batch | those of `rear_test.go` |
| The log keeps what it lacks | `TestTheLogKeepsWhatARearLaneLacks` |

A lane's number is never used again. The members of one that has ended keep it until the front lane's next batch, and a new lane with that number would offer them commits twice.
All of a connection's subscriptions are in one scope, and so in one lane. A lane tells only its own members of its position.

## Results

`scale-hot-row-stalls-everyone`, one run each: a socket write carried 1.0 steps before and 16.7 after, and the bystander waited 14.5 s and 0.1 s.

Below is `slice` on the stand-in, at 20,000 tx/s, with one node of 4 cores and no TLS. Each column is **one run of 45 s with two bulk updates**, on 13 cores of a machine whose others were
busy. All three were valid, and their audits found nothing wrong. None was run on PostgreSQL.

| | before | lanes | lanes and [forecast](forecast.md) |
|---|---|---|---|
| p50, p99, p99.9, ms | 2.6, 35, 75 | 3.0, 32, 132 | 2.8, 20, 60 |
| the update's last delivery, ms | 96 | 157 | 71 |
| the longest wait of other users, ms | 84 | 77 | 34 |
| engine cores | 1.60 | 1.74 | 1.57 |

We had expected lanes alone to halve the others' wait, and **this run does not show that**: its last delivery was much later too. The front lanes take cores from the crew, but two updates cannot tell that from
a collection or a busy neighbour.

One unaudited run with both changes had an update every 3 s. The last deliveries of five came after 81, 83, 85, 107 and 118 ms, and other users waited up to 26, 31, 36, 99 and 58. A sixth
took 175 ms, with no figure for others. So the targets of 70 and 25 ms are missed. The matching run of the old build did not finish in its time.

## Review

A second model tried to break lanes, the [forecast](forecast.md) and [trimming](unread-columns.md), and found no wrong step.

- `TestEveryStepOfWideCommitsToWideRowsUnderChurn` has all three beside subscribes, resumes, refreshes and `ADD COLUMN`. It passed for 30 seeds.
- On PostgreSQL 18, two nodes and 720 users followed 52 rounds of streamed updates of thousands of rows. Those had rollbacks, savepoints, rows changed twice, migrations and
  other commits in between. All 37,720 results equalled PostgreSQL's, in order. The nodes counted 72 foreseen commits and 83 rear lanes.

It found one cost. 3,000 users watched 20 rows, which one commit changed, on a node with two busy, shared cores. The table has the ms until the last step: the median of five commits, for each of three runs.

| | before | with lanes |
|---|---|---|
| nothing else runs | 95, 107, 89 | 102, 92, 81 |
| four other users start costly queries | 100, 105, 103 | 181, 177, 225 |

The likely cause, which we did not isolate, is that a crew now yields each millisecond, and a runner then keeps the core for two. Longer turns after a long wait might mend that.
But a crew also waits for its own members, so its turns could grow until the front lanes lose their gain. That needs a run at `slice`, and was not tried.

## Limits

- A shard has at most four rear lanes, and they do not merge. With all in use, a lane waits for its crew as before, though its steps still share writes.
- A probe still walks past the routes of other lanes, and holds the index's lock. So routing a large commit holds up all of a shard's lanes.
- A user in a rear lane waits with all its other queries, as one connection has one position. Its requests wait for the end of the lane's batch.
