# Checking the promises from outside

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

- **The slot** was still behind 4 s after the reader was killed. In the two runs that were examined, that followed a huge transaction, on cores that another run shared. [Two causes](bug-slot-after-takeover.md) have since been fixed.
- **The two resets** came when an unread column was added and dropped within 30 ms, and the next write had the table copied. The earlier build resets at any change of a column, which probably hid it. The first run's 20 had another reason, so they may have another cause. This one is [fixed](bug-promises-8.md#a-column-that-comes-and-goes).

## After materialized views and edits of the catalog

All but the last two are of 884e2c55, and all but one on PostgreSQL 18. None showed a wrong row, a leak or a lost commit. Only the first had the default load.
The flags of the earlier runs of 106304981 were not kept, so their load and order of faults may differ.

| seed | run | result |
|---|---|---|
| 1011145864 | all faults, 508 clients, on six cores that other tests shared | 30 late marks, and one recovery of 31.6 s |
| 547559394 | all faults, 164 clients, with 1 MiB for tables | held |
| 312465394 | all faults, 164 clients, on the stand-in | held |
| 106304981 | all faults, 36 clients, on two cores | the slot late once |
| 106304981 | all disks emptied 14 times, amid 239 changes of columns | 12 resets, from one copy |
| 648427768 | the reader's faults, 508 clients, on four cores | stopped after 130 s, with no verdict |
| 106304981 | all disks emptied 14 times, with the fix | held, with no table copied again in 216 changes |
| 615719457 | 8 faults, most at migrations, with 110 more tables and 42 clients, with the fix | held |

- **The slot** [was still late](bug-slot-after-takeover.md#one-slow-takeover-made-the-next-one-slow) after some takeovers on two cores.
- **The resets** came from [a delete beside a column that came and went](bug-promises-8.md#a-column-that-comes-and-goes), which the first fix had missed.
- **The late marks** left results unmarked for up to 2.9 s, all while a test of 660 more clients ran on the same cores. Ten clients whose marks were due 0.4 s apart reported within 0.4 ms of each other,
  and none of 255,837 polled results was wrongly called live. We guessed that the recorder's own goroutines were kept waiting. That was wrong: [Go's collector held the client's timers](bug-late-marks.md).

### Expired resets amid wide commits

`TestWideCommitsAmidFaults` had [failed once](drafting-ahead.md#what-it-assumes) on shared cores. We ran it with the race detector, and logged the cause of each such reset.
Twice its rounds took 20 to 33 s, and it passed. On one shared core they took 75 and 82 s, and there were 59 resets of a connection.

Each was a resume from 65 to 83 s back, so it is the documented limit of P4, and no connected client lost a step. All were of the clients whose tokens last 4 s.
A late node closes a connection whose token expires before it has taken up the next. In the four that we traced, the resume then waited over 40 s, and was closed for the same reason.
A resume that has not begun could take the newest token instead. That was not built, since it matters only once a node is late by a third of a token's life. The test is unchanged.

### Do the changed tests fail?

| planted bug | test | verdict |
|---|---|---|
| A stopping node closes its sockets without `57P01`. | `TestEachOfFourNodesFailsInTurn`, stopped | no client was told |
| A stopping node gives no advice. | the same | no client was handed over |
| A replica forgets a change of catalog. | the simulation | the wrong catalog, at seed 2 |
| A concurrent refresh goes unnoticed. | `TestRefreshesAndEditsOfTheCatalogAmidTakeovers` | an old result past the refresh |
| A replica forgets edits. | the same | the reset `history` |
| A checkpoint keeps the edits that it folded. | the same | a node is never ready |

The simulation logs no edits, and nor does a release build with the recorder's usual few tables.

## After the fixes for late marks and slow takeovers

All ran on PostgreSQL 18. None showed a wrong row, a leak or a lost commit. The first five are by the model that wrote the fixes, and the first two of them used a copy of the recorder with tracing.
The rest are by a model that wrote none of the code.

| seed | commit | run | result |
|---|---|---|---|
| 1011145864 | e2affe79 | all faults, 508 clients, six cores | 6 late marks, of up to 2.73 s |
| 1011145864 | e2affe79 | the same, without probes | 7 late marks, of up to 2.32 s |
| 1011145864 | with [the fix for marks](bug-late-marks.md) | as the first, beside other tests | recoveries of 77 and 42 s, and no late mark |
| 106304981 | e2affe79 | 8 takeovers, 36 clients, two cores | the slot late twice |
| 106304981 | with [the changes to takeovers](bug-slot-after-takeover.md#one-slow-takeover-made-the-next-one-slow) | the same | held, with a pause of 14.9 s |
| 1011145864 | 5be71398 | all faults, 508 clients, alone on six cores | **failed:** a recovery of 50.8 s, with 42 clients past 30 s. No late mark: 1.85 s at most |
| 562489967 | 5be71398 | all faults, 164 clients, 1 MiB for tables | **failed, as admitted:** 65 [repeated resets](bug-promises-2.md) (D2b), not traced |
| 1011145864 | e2affe79, twice | all nodes down three times, 508 clients | pauses of 18, 36 and 14 s, which **failed**, and of 8, 18 and 9 s |
| 1011145864 | 5be71398, twice | the same, in turn with those | 7, 12 and 10 s, and 11, 27 and 10 s. Both held, but the second had an unmarked lag of 2.05 s |

### The slow recoveries

They are not only the work of other tests, since one came with the cores to itself. These are the longest pauses, in seconds, in each whole run of seed 1011145864:

| commit | all nodes killed at a bulk commit | down during migrations | killed after a huge commit |
|---|---|---|---|
| 884e2c55, beside tests | 40.4 | 37.8 | 28.3 |
| e2affe79 | 37.4 | 24.3 | 17.2 |
| e2affe79 | 31.3 | 42.2 | 16.6 |
| with the fix for marks, beside tests | 17.3 | 77.2 | 34.3 |
| 5be71398 | 19.7 | 53.6 | 8.2 |

**Wrong guess:** that 4e6ebea7, which changed the wait for the lease, delayed the first reader. In the last run's logs, a node was the reader within 1.4 s of the restart.
It had caught up after about 4 s, and the others after 8 s. The lease never moved, and no node logged anything for the next 45 s. So the time went in clients' catching up, as in [slow-recovery](bug-slow-recovery.md).
The run of 77 s kept no logs of its nodes.

**A lead.** The four other nodes [fetched the tables anew](bug-all-fetch.md), since their logs ended with the earlier reader's doubts. So for 3 s only one node had caught up.
That may have drawn most resumes to it. The clients of each node were not counted.

## Which test checks what

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

| | Promise | Checked by |
|---|---|---|
| P1 | Every update has a commit position and reflects whole transactions. Positions never go back, across nodes and reconnects too. A primary that is restored to its past starts a new history, announced by a reset. | the checker; `TestARestoredPrimaryStartsANewHistory`, `TestARestoreIsNoticedAfterThePrimaryHasOvertakenTheNodes` |
| P2 | Every result is what the query returns for that user at that position, in order. | the checker; [the audit](../docs/internals/bench.md); `e2e`'s `TestCasesOnPostgreSQL`; `source`'s `TestTheCatalogIsRightOrDoubtedAtEveryCommit` |
| P3 | No user is sent a row, value, key or error that their policy forbids at that position. A replayed step is judged at its own position, and a new subscription never starts in the past. | the checker; [`TestAccessIsTakenAndGivenBackBesideWrites`](#changes-to-postgresqls-catalog), `TestReassignOwnedBesideAWaitingDropLeaksNothing`, `TestANodeCatchesUpBeforeItAnswers`, `TestACursorIsUselessToAnotherUser`, `TestAnExpiredTokenStopsDelivery`; `window`'s `TestAnErrorEndsOnlyTheQueryThatFails`; `engine`'s `TestNothingStartsInThePastOfABusyConnection` |
| P4 | After a crash, pause or partition, a subscription resumes with no gap, or gets a reset with a reason and a whole result. It can resume for 60 seconds by default. | the checker; `TestEachOfFourNodesFailsInTurn`, `TestAMixOfFaults`, `TestAResumePastTheHistoryIsOneResetWithAReason` |
| P5 | Overload delays updates, or refuses new subscriptions with a time to retry. Every commit that changes a result is a step of its own, unless the client asks for `merge`. A result more than 2 seconds behind is marked stale, by the client itself if its node is silent. | the checker; `TestWideCommitsAmidFaults`, `TestAPauseIsMarkedAndIdlenessIsNot`, `TestAClientThatStopsReadingIsCutAndMissesNothing` |
| P6 | All subscriptions of a connection move to a position together. The exception is one whose [answer is not known](../docs/reference/protocol.md#results-that-are-not-known) during a migration or a table's copy: it is marked stale as soon as the others move on, and rejoins with a reset. | the checker; `TestALargeTableIsCopiedAgainWhileTheOthersGoOn`; `engine`'s `TestADoubtHoldsBackOnlyTheSubscriptionsThatItTouches` |
| P7 | A window never serves two security contexts. | the checker; `engine`'s `TestWindowsAreSharedOnlyWithinASecurityContext`; `window`'s `TestTotalsShowNothingOfAHiddenRow`, `TestTotalsDoNotMoveALimit`, `TestNoTotalsWhereTheyWouldNotPayOrWouldReadAClaim` |
| P8 | No node, slow or dead, makes the primary keep log. If all are down, a cap on the slot protects its disk. The cluster holds at most 8 connections, and a resubscribe sends the primary no query. A new subscription, a wait for a write or an open large transaction may bring the heartbeat forward, to at most 200 a second for the whole cluster. | `TestRequestsBringHeartbeatsForwardWithinTheCap`, `TestAPausedNodeHoldsNoLog`, `TestUnwatchedWritesHoldNoLog`, `TestASlotThatTheCapDropsCostsAReset`, `TestAStormOfResumesSpreadsAndSparesThePrimary`. Every fault test samples the connections. `source`'s `TestNoNumberOfReadersGetsANinthConnection`, `TestReadersThatWereReplacedGetOneConnectionEach`, `TestPausedStandbysLeaveTheReaderItsFiveConnections`. |
| P9 | A commit that the stand-in confirmed survives a power cut, and no subscriber sees one that does not. | the checker, in `TestThePrimaryRestarts`; `primary/storage`'s `TestPowerCuts`, for writes that were not synced |
| P10 | Fanlight needs no superuser, and runs nothing inside the application's transactions. No statement, migration, dump or upgrade fails, waits or slows because of it. | `e2e/host`'s `TestTheApplicationWorksAsItDidWithoutFanlight`, `TestMigrationsNeverFailBecauseANodeReacts`; `source`'s `TestAnOwnerWhoIsNoSuperuser`, `TestTheApplicationNeverWaitsOrFails`, `TestANodeIsNeverASynchronousStandby`, `TestARestoreOverTheLiveDatabase`; `setup`'s `TestDumpsRestore` |

- **All.** Nodes and the primary may stop, stall, or lose and damage their files, but they do not lie. Whoever has the cluster secret, a node's directory or the engine's database role can read every row.
- **P1.** If the nodes' disks are restored with the primary's, no node knows of the lost commits, and the history keeps its name. A client whose position was lost still gets the reset `history`, because its position comes with that commit's time. If it is ahead of the primary it gets two, first to a history that no node follows. If its position is older than the node's history, the reason is `expired`.
- **P3.** A node starts a result only at a position that it has proved to hold every commit confirmed before the request, under any `synchronous_commit`. So a first result waits for a heartbeat, which it brings forward. A reset for new claims or a failed resume waits for one or two at their usual pace of 100 ms. A new subscription that has waited 5 seconds is refused with a time to retry. A connection that is due a reset for new claims or a failed resume is sent away after 2.
- **P3.** A token's expiry is judged by the node's clock.
- **P4.** On the wire, a whole result may [refer to rows that the client holds](../docs/reference/protocol.md#patches), and the client then verifies all of it. The 60 seconds count from the first commit that the client missed, by both the primary's clock and the node's, and a node allows 5 more. A node that has restarted brings back less if its log cannot hold that much: see [`--max-log-mib`](../docs/operations/cluster.md#starting-nodes). One that [runs short of memory](../docs/operations/cluster.md#replaced-rows) keeps less, and logs that.
- **P5, on PostgreSQL.** Around [a change to the schema, a policy, a grant, a role or a setting](../docs/guide/migrations.md#migrations), the answers of the subscriptions that depend on it are not known. They may get a reset in place of those steps (`TestAMembershipThatIsUndoneWhileAllNodesAreDownIsAReset`). [Some changes](../docs/guide/migrations.md#migrations) reset more than that, or once more, as at a takeover soon after. With a login that may not read `pg_authid`, [an outage amid writes can reset readers of tables with row security](../docs/guide/migrations.md#changes-to-roles), as `roles`.
- **P5.** A connected client that falls behind by [more than its node has memory for](../docs/internals/architecture.md#who-does-the-work) gets the reset `expired`.
- **P5.** With `merge`, changes that cancel out between two positions that the client is told cause no step, so no span names them.
- **P5.** Marks need no clocks to agree, only to run at the same rate within 0.05%. The client's own process must be running.
- **P6.** On PostgreSQL, a table is [copied again](../docs/guide/migrations.md#copying-a-table) after a rewrite. On the stand-in, all subscriptions wait for its rows and none falls behind the others.
- **P8.** The slot follows a majority of the nodes. If half or more are lost at once, it stands still first: for [about 5 seconds](../docs/operations/cluster.md#what-happens-when-something-fails) (`TestOneOfTwoNodesCarriesOnAlone`, `TestTheSlotWaitsForNoSilentHalf`). On PostgreSQL the cap is `max_slot_wal_keep_size`, and an open transaction also keeps log. A login that is being refused or was given up does not count as a connection. With a login that has no limit, [the nodes keep to 8](../docs/internals/replication.md#the-lease) unless some that cannot hear each other log in at the same moment.
- **P9.** The primary's disk keeps what it has synced.
- **P10.** [PostgreSQL's own rules for a published table](../docs/guide/publishing.md#postgresqls-rules-for-a-published-table) apply.

| Failure | The client sees | Test |
|---|---|---|
| Its node gets SIGTERM | It is sent to another node, and misses no step. | `TestEachOfFourNodesFailsInTurn` |
| Its node is killed | It resumes on another within half a second, and misses no step. | the same |
| Its node is paused | Stale within 2 s. It leaves after about 3 s, and misses no step. | the same |
| Its node is cut off from the others | Stale within 2 s. It moves to a node that is ready. | `TestTheReaderIsCutOffOneWay` |
| The node that reads the log fails or is cut off | A pause until another takes over, marked if it lasts 2 s. | both of those |
| A node starts with an old, empty, torn, damaged or foreign disk | That node refuses it with a time to retry, and fails `/readyz`, until it has caught up. | `TestANodeCatchesUpBeforeItAnswers` |
| A node's disk fills | That node sends its clients away, and exits. | `TestAFullDiskStopsOnlyItsNode` |
| A node has the wrong cluster secret | Nothing. That node gets no rows, and is never ready. | `TestANodeWithTheWrongSecretGetsNothingAndHarmsNobody` |
| All nodes restart | Stale, and then every step, if they are back within the history. | `TestAllNodesRestartWithNoNewCopy` |
| All nodes lose their disks | Stale, and then the reset `history`. | `TestLosingEveryDiskCostsAReset` |
| All nodes are down until the cap drops the slot | The same. | `TestASlotThatTheCapDropsCostsAReset` |
| The primary is paused, crashes or restarts | Stale, and then live. Only a restart of PostgreSQL amid writes can cause a reset, `settings`, since nobody saw the configuration that the last of them had. New connections and subscriptions are refused meanwhile, with a time to retry. | `TestAPauseIsMarkedAndIdlenessIsNot`, `TestThePrimaryRestarts` |
| The primary is replaced by a standby, with several hosts in `--db` | Stale, and then the reset `history`, unless the standby [has the slot and every delivered commit](../docs/operations/failover.md#a-failover-without-a-copy). After a crash, or while two hosts take writes, it stays stale until [the operator names the primary](../docs/operations/failover.md#several-database-hosts). | `e2e/host`'s `TestSubscribersFollowASwitchoverWithNoCommand`, `TestASwitchoverAndTheWayBackCopyNothing`, `TestAPromotedStandbyThatLacksDeliveredCommitsStartsANewHistory`, `TestAfterACrashTheOperatorNamesThePrimary`, `TestResultsGoStaleWhileTwoHostsTakeWrites` |
| The primary is restored to its past | The reset `history`. Positions may then be lower than before. | `TestARestoredPrimaryStartsANewHistory`, `TestAReaderThatSleptThroughARestoreJoinsTheNewHistory` |
| The primary and every node's disk are restored together | The reset `history`, twice if it is still ahead of the primary. | `TestARestoreOfEveryDiskStrandsNoClient`, `TestARestoreOfEveryDiskIsNoticedAfterThePrimaryHasOvertakenTheClients` |
| It is away for longer than the history | The reset `expired`, once. | `TestAResumePastTheHistoryIsOneResetWithAReason` |
| It stops reading | It is disconnected, at 64 MiB of backlog or after 10 s. It resumes with no gap. | `TestAClientThatStopsReadingIsCutAndMissesNothing` |
| Its token expires | The error 28000, and nothing after it, unless it can refresh the token. Output that it is [far behind with](../docs/reference/protocol.md#tokens) is dropped. | `TestAnExpiredTokenStopsDelivery`; `gateway`'s `TestLateOutputLeavesOnlyWhileItsUserHasAToken` |
| It resumes with another user's cursor | The reset `claims`, with its own present result. | `TestACursorIsUselessToAnotherUser` |

`e2e/faults/checker` shares nothing with the nodes but the Go client and the signing of tokens. Several writers each commit a numbered sequence of transfers, notes and memberships. A membership changes in the same transaction as the secrets that it guards. Clients of four users hold nine queries, among them a top-n, a join and aggregates. Some clients keep closing and opening queries, some go offline, one asks for `merge`, and two are `fanlight watch --json`.

A writer reads the database's position after each commit, which ties each position to a state of a model in plain Go. The checker then goes through each client's events, and requires that:

- all of its results match one state, and one that the position allows;
- no state between two of its events would have changed a result, unless it is within the span that a step names, and the client asked for `merge`;
- its position never falls, except with a reset of everything to a new history;
- each reset for a change to the catalog has a cause of its own, with that reason, on a table that the query reads, and since the last position at which it had a result. A takeover may repeat one that the slot had not passed;
- no secret crossed its socket that its user could never read;
- while it was not marked stale, it neither handed over a result that lacked a commit confirmed more than 2 s before, nor set out to wait for its node past that time. That holds however little the machine lets it run. It is not judged for `watch`, whose clock the checker cannot see. That has a test of its own, and the client's timers are tested on a fake clock;
- at the end it is live and has every commit, and the database has lost none that it confirmed or that a client saw.

`TestPlantedFaultsAreFound` and `TestTheCheckerFindsFaultsInARealCluster` show that it fails when it should. With `-race`, the fault tests build the processes with the race detector too. `-mix-seed` and `-mix-rounds` vary `TestAMixOfFaults`.

Before a restore, the tests start the crashed primary at another address, and the checker reads each writer's last commit there. That disk must hold every confirmed commit. A client may have seen an unanswered one only if the disk holds it too.

The checker has too few users for a commit to count as wide. `TestWideCommitsAmidFaults` has 600, and [audits](../docs/internals/bench.md) each of them at every commit. Its wide commits move joins, limits and policies to other rows, which the next commits change. Meanwhile users subscribe, resume and refresh tokens, policies and grants change, and nodes are killed. `-mix-seed` and `-wide-rounds` vary it.

### Changes to PostgreSQL's catalog

`TestAccessIsTakenAndGivenBackBesideWrites` forbids a table, writes a secret to it, removes the secret and restores access, in one to four transactions. It has over 50 ways to forbid: policies, grants, memberships, owners, role attributes, functions, views, settings, and objects that hide others. Every eighth round has a failover, lost connections or an outage of all nodes. It requires that:

- no secret crosses a client's socket;
- every result is PostgreSQL's at its position, and only a reset or an error leaves out a step;
- each reset has a cause of its own, and subscriptions that do not depend on the change keep every step, with no reset.

`TestPlantedLeaksAndGapsAreFound` shows that it fails when it should.

`e2e/host` runs under a database owner who is no superuser. Its `TestRowsStayRightThroughBurstsOfMigrations` compares every result with PostgreSQL's amid random migrations, while a node runs, is paused or is down. The tests `TestAnUpgrade…` build each earlier release from git's history. They upgrade a PostgreSQL, a stand-in and nodes that it prepared, while its own clients stay connected.

| Fault | Test |
|---|---|
| The slot keeps log while only unwatched tables or other databases are written. | `TestUnwatchedWritesHoldNoLog`; `source`'s `TestOnlyConfirmedCommitsMoveTheSlot` |
| An idle slot steps over a commit that is not yet decoded. | `source`'s `TestOnlyConfirmedCommitsMoveTheSlot` |
| Transaction ids are ordered across a wraparound. | `entry`'s `TestSnapshotsSeeAcrossWraparound`. Commits are ordered by position alone. |
| A transaction that is sent before its commit brings rows that were rolled back, or misses a migration. | `TestTheReaderDiesInsideASubtransactionThatRollsBack`, `TestARollbackOfUnpublishedRowsHidesNoMigration`; `source`'s `TestRowsThatWereRolledBackNeverArrive`, `TestAMigrationBesideARollbackIsNotForgotten` |
| A first copy, or a change to the publication, loses writes in flight. | `source`'s `TestCopyUnderWrites`, `TestCopyWaitsForWritesFromBeforeTheSetup`, `TestNoWriteIsLostWhenATableIsPublished` |
| An edited publication hides changes, or a replication origin moves the clock. | `e2e/host`'s `TestAnEditedPublicationGivesNoWrongAnswer`, `TestAnOriginsClockDoesNotMoveNow` |
| A sender that is busy with a large transaction is taken for dead. | `cluster/simulation`'s `TestAStallInALargeTransactionKeepsTheLease` |
| A backfill holds up live changes. | `TestALargeTableIsCopiedAgainWhileTheOthersGoOn`, `TestARewriteOfATableIsAStepOrAReset` |
| A subscribe that races a commit gets the change twice. | the checker; `engine`'s `TestEveryStepUnderChurn` |
| A join or a refill reads a later commit than the one being applied. | the checker's replays |
| A node answers while it rebuilds, or from behind the client. | `TestANodeCatchesUpBeforeItAnswers`; `engine`'s `TestANodeBehindTheClientNeverAnswersFromThePast` |
| A child goes quiet when its parent is closed. | `window`'s `TestNarrowerWindowsAreChildrenInAnyOrderOfArrival` |
| Every change goes through every subscription. | `window`'s `TestACommitReachesOnlyTheUsersThatItCanAffect` |
| Recomputing becomes a constant load. | `window`'s `TestAggregatesAndJoinsFollowDeltasWithoutReadingAgain`; `engine`'s `TestAnExpensiveCommitLeavesThePoolAndLosesNoStep` |
| Retries without jitter keep a storm going. | `gateway`'s `TestRefusalsAreSpreadOut`; `TestAStormOfResumesSpreadsAndSparesThePrimary` |
| Admission comes after the costly work, or leaks. | `engine`'s `TestASubscriptionWaitsForItsPositionAndForTheNode`; the storm test, after which the nodes must hold nothing |
| A costly query is tried again on every reconnect. | `TestAQueryThatFailedIsNotSentAgain` |
| Slow clients and replays fill memory. | `TestAClientThatStopsReadingIsCutAndMissesNothing`; `gateway`'s `TestDrainPacesAReplay` |
| A client loops on resets. | `TestAResumePastTheHistoryIsOneResetWithAReason` |
| A client rejoins with an expired token, or loses subscriptions with no sign. | `TestAnExpiredTokenStopsDelivery`; the checker |
| One user's role stays set on a pooled connection. | The storm test: no user's query reaches the database. |
| Large rows arrive without their data. | `source`'s `TestScripts`, with `toast.sql` |

## Measured pauses

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

The longest time between two steps of any client, while each of four nodes fails in turn, the reader first. No step was missed, and nothing was reset.

| Each node is | Stand-in | PostgreSQL 18 |
|---|---|---|
| stopped with SIGTERM | 0.11 s | 0.24 s |
| killed | 0.41 s | 0.41 s |
| killed, and started on an empty disk | 0.40 s | 0.42 s |
| paused for 5 s | 3.19 s | 3.20 s |

These are from one run, at commit 5b3f869 or earlier, with 16 clients and about 2,050 commits a second, over loopback, on a 32-core AMD EPYC virtual machine that was busy with other work:

```sh
go test ./e2e/faults -v -run EachOfFour -parallel 2 -extra-tps 2000
```

Pauses are longer when faults overlap, or when the reader is paused just after large transactions, because [the standby then waits longer](../docs/operations/cluster.md#what-happens-when-something-fails). The longest in 350 rounds of `TestAMixOfFaults` was 6.3 s.

This was measured at commit 5b3f869 or earlier. Five nodes, the stand-in and the clients each had a machine. For about four minutes the checker and `fanlight bench --size small` ran through two-way and one-way partitions, 5% packet loss, a slow disk, power cuts of two nodes, of the primary and of all nodes at once, and a replaced machine.

Neither found a fault or a reset, in 275,510 steps and 2.6 million audited results. The longest pause was 11 s, and the longest delay without a stale mark 1.97 s. The database, asked ten times a second, never listed more than 8 of the nodes' connections.
