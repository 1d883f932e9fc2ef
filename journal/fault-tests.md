# Which test checks which promise

Topic: Testing and measuring

The page of guarantees named a test beside each promise and each failure. Over half of its words were then for maintainers, and a user could hardly find the promises among them.
The names are here instead. [Checking the promises from outside](fault-checker.md) says why the checker is built as it is. The sections below are from [that page](../docs/reference/guarantees.md) at commit fe19db2b.

## The tests of each promise

What a subscriber can rely on, what that assumes, and what it sees when something fails. Tests that are named without a package are in `e2e/faults`, where [the checker](../docs/reference/guarantees.md#the-checker) watches real processes fail under write load. [The simulation](../docs/operations/cluster.md#the-simulation) also checks P1 to P4, P5's steps and P6 after each step, in orders of events that real processes rarely reach.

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

## The conditions, in full

- **All.** Nodes and the primary may stop, stall, or lose and damage their files, but they do not lie. Whoever has the cluster secret, a node's directory or the engine's database role can read every row.
- **P1.** If the nodes' disks are restored with the primary's, no node knows of the lost commits, and the history keeps its name. A client whose position was lost still gets the reset `history`, because its position comes with that commit's time. If it is ahead of the primary it gets two, first to a history that no node follows. If its position is older than the node's history, and that node has restarted since the restore, the reason may be `expired`.
- **P3.** A node starts a result only at a position that it has proved to hold every commit confirmed before the request, under any `synchronous_commit`. So a first result waits for a heartbeat, which it brings forward. A reset for new claims or a failed resume waits for one or two at their usual pace of 100 ms. A new subscription that has waited 5 seconds is refused with a time to retry. A connection that is due a reset for new claims or a failed resume is sent away after 2.
- **P3.** A token's expiry is judged by the node's clock.
- **P4.** On the wire, a whole result may [refer to rows that the client holds](../docs/reference/protocol.md#patches), and the client then verifies all of it. The 60 seconds count from the first commit that the client missed, by both the primary's clock and the node's, and a node allows 5 more. A node that has restarted brings back less if its log cannot hold that much: see [`--max-log-mib`](../docs/operations/cluster.md#starting-nodes). One that [runs short of memory](../docs/operations/cluster.md#replaced-rows) keeps less, and logs that.
- **P5, on PostgreSQL.** Around [a change to the schema, a policy, a grant, a role or a setting](../docs/guide/postgres.md#migrations), the answers of the subscriptions that depend on it are not known. They may get a reset in place of those steps (`TestAMembershipThatIsUndoneWhileAllNodesAreDownIsAReset`). [Some changes](../docs/guide/postgres.md#migrations) reset more than that, or once more, as at a takeover soon after. With a login that may not read `pg_authid`, [an outage amid writes can reset readers of tables with row security](../docs/guide/postgres.md#changes-to-roles), as `roles`.
- **P5.** A connected client that falls behind by [more than its node has memory for](../docs/internals/architecture.md#who-does-the-work) gets the reset `expired`.
- **P5.** With `merge`, changes that cancel out between two positions that the client is told cause no step, so no span names them.
- **P5.** Marks need no clocks to agree, only to run at the same rate within 0.05%. The client's own process must be running.
- **P6.** On PostgreSQL, a table is [copied again](../docs/guide/postgres.md#copying-a-table) after a rewrite. On the stand-in, all subscriptions wait for its rows and none falls behind the others.
- **P8.** The slot follows a majority of the nodes. If half or more are lost at once, it stands still first: for [5 to 30 seconds](../docs/operations/cluster.md#what-happens-when-something-fails) (`TestOneOfTwoNodesCarriesOnAlone`, `TestTheSlotWaitsForNoSilentHalf`). On PostgreSQL the cap is `max_slot_wal_keep_size`, and an open transaction also keeps log. A login that is being refused or was given up does not count as a connection. With a login that has no limit, [the nodes keep to 8](../docs/operations/cluster.md#the-lease) unless some that cannot hear each other log in at the same moment.
- **P9.** The primary's disk keeps what it has synced.
- **P10.** [PostgreSQL's own rules for a published table](../docs/guide/postgres.md#postgresqls-rules-for-a-published-table) apply. [Some known issues](../docs/known-issues.md#harm-to-your-database) make a statement fail or wait all the same.

## The tests of each failure

| Failure | The client sees | Test |
|---|---|---|
| Its node gets SIGTERM | It is sent to another node, and misses no step. | `TestEachOfFourNodesFailsInTurn` |
| Its node is killed | It takes its [spare link](../docs/reference/protocol.md#spare-links) at once, or dials another within half a second, and misses no step. Among thousands of others it may [wait seconds for its turn](../docs/operations/running.md#storms), marked stale. | the same |
| Its node is paused | Stale within 2 s. It leaves after about half a second, or 2 s with no spare link, and misses no step. | the same |
| Its node is cut off from the others | Stale within 2 s. It moves to a node that is ready. | `TestTheReaderIsCutOffOneWay` |
| The node that reads the log fails or is cut off | A pause until another takes over, marked if it lasts 2 s. | both of those |
| A node starts with an old, empty, torn, damaged or foreign disk | That node refuses it with a time to retry, and fails `/readyz`, until it has caught up. | `TestANodeCatchesUpBeforeItAnswers` |
| A node's disk fills | That node sends its clients away, and exits. | `TestAFullDiskStopsOnlyItsNode` |
| A node has the wrong cluster secret | Nothing. That node gets no rows, and is never ready. | `TestANodeWithTheWrongSecretGetsNothingAndHarmsNobody` |
| All nodes restart | Stale, and then every step, if they are back within the history. | `TestAllNodesRestartWithNoNewCopy` |
| All nodes lose their disks | Stale, and then the reset `history`. | `TestLosingEveryDiskCostsAReset` |
| All nodes are down until the cap drops the slot | The same. | `TestASlotThatTheCapDropsCostsAReset` |
| The primary is paused, crashes or restarts | Stale, and then live. Beyond P5's exceptions, only a restart of PostgreSQL amid writes can cause a reset, `settings`, since nobody saw the configuration that the last of them had. New connections and subscriptions are refused meanwhile, with a time to retry. | `TestAPauseIsMarkedAndIdlenessIsNot`, `TestThePrimaryRestarts` |
| The primary is replaced by a standby, with several hosts in `--db` | Stale, and then the reset `history`, unless the standby [has the slot and every delivered commit](../docs/guide/postgres.md#a-failover-without-a-copy). After a crash, or while two hosts take writes, it stays stale until [the operator names the primary](../docs/operations/cluster.md#several-database-hosts). | `e2e/host`'s `TestSubscribersFollowASwitchoverWithNoCommand`, `TestASwitchoverAndTheWayBackCopyNothing`, `TestAPromotedStandbyThatLacksDeliveredCommitsStartsANewHistory`, `TestAfterACrashTheOperatorNamesThePrimary`, `TestResultsGoStaleWhileTwoHostsTakeWrites` |
| The primary is restored to its past | The reset `history`. Positions may then be lower than before. | `TestARestoredPrimaryStartsANewHistory`, `TestAReaderThatSleptThroughARestoreJoinsTheNewHistory` |
| The primary and every node's disk are restored together | The reset `history`, twice if it is still ahead of the primary. | `TestARestoreOfEveryDiskStrandsNoClient`, `TestARestoreOfEveryDiskIsNoticedAfterThePrimaryHasOvertakenTheClients` |
| It is away for longer than the history | The reset `expired`, once. | `TestAResumePastTheHistoryIsOneResetWithAReason` |
| It stops reading | It is disconnected, at 64 MiB of backlog or after 10 s. It resumes with no gap. | `TestAClientThatStopsReadingIsCutAndMissesNothing` |
| Its token expires | The error 28000, and nothing after it, unless it can refresh the token. Output that it is [far behind with](../docs/reference/protocol.md#tokens) is dropped. | `TestAnExpiredTokenStopsDelivery`; `gateway`'s `TestLateOutputLeavesOnlyWhileItsUserHasAToken` |
| It resumes with another user's cursor | The reset `claims`, with its own present result. | `TestACursorIsUselessToAnotherUser` |

[The cluster](../docs/operations/cluster.md#what-happens-when-something-fails) says what the nodes do in each case. [The pauses](earlier-measurements.md#measured-pauses) were last measured before 0.2.0.

## The checker, as built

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

## Faults that similar systems have had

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
