# The slot stood still for seconds after a takeover

*From commit 1015f4a9, which never landed. 0.3.0 has `inherit.go` and the bound of 2 s. The rest of its code is not in the tree.*

**How it showed.** On overloaded cores, the promise check found the slot still behind 4 s after the reader was killed (P8), with seeds 527783841, 267068604 and 106304981.

**Wrong guess.** It had followed a huge transaction, after which the standby waits longer for the lease. But in a run that showed it again, the lease was taken after 325 ms. Two other causes turned up.

| Cause | How it was seen | Fix |
|---|---|---|
| Every node dials the new reader, and nothing is confirmed until a majority has connected. | On the stand-in, the new reader gave way after 4 s, since no peer got its log. The checker's proxy reads the machine's table of sockets for each new connection, which took 0.16 s of CPU a time. That it was the dials is inferred from this. | Each node keeps a connection to the standby that is through its handshake. |
| The standby had less of the log than its peers, and gave its own account of a migration that they held. | On PostgreSQL 18, all three followers fetched the tables anew, and the roster went on without them only 10 s after the takeover. | A new reader first follows a peer that has more, for up to 0.7 s. |

The second also started [all-fetch](all-fetch.md), and with large tables it is an outage.

**Result.** The two faults took turns three times on the stand-in, with 36 clients on two cores. One run before the fixes broke P8 once, and one after them held.
The longest pauses after the plain kill were 6.0, 2.3 and 1.7 s, and then 2.1, 2.7 and 2.5 s. Another run after them made ten takeovers with no reader giving way, and was stopped before its verdict.
The same faults held on PostgreSQL 18, where no node fetched. There, each of the six new readers opened its stream twice, for a bulk transaction that was open during a change to the catalog, and a plain kill still paused updates for 3.1 to 5.6 s.

**Cost.** One handshake with the standby for each node, every 4 s. It needs no change of protocol, since a peer already waits 10 s for a request.
A spare that has died unseen costs one failed attempt, so it is dropped whenever the connection for statuses ends.

**What it assumes.** Nothing for the answers: both only choose where and when a node reads. A peer that is not heard during the takeover, or that is too slow to follow, may still have to fetch.
And no takeover is quick on cores that are starved enough: in the run on PostgreSQL, each opening of the stream took over a second.

**Tests.** `TestAStandbyThatMissedAMigrationMakesNobodyFetch` fails for 7 of 8 seeds without the fix. `TestAnExpectedLogNeedsNoNewConnection`.

**A tester's (a model's) trial.** Four nodes followed PostgreSQL 18. Thirteen times the standby was paused, commits were made, and the reader was killed.
The commits included migrations, a rewrite, and bulk transactions, some still open. Four times the database was also put back to a copy, and all subscribers got the reset `history`.
Otherwise no step was skipped and no node fetched. All results ended equal to the database's.
A takeover alone does not open the stream twice, even with a bulk transaction open. That took a migration during one, or just before it, which also makes a reader that stays open it again.

## One slow takeover made the next one slow

Seed 106304981 broke P8 once more at 884e2c55, with five nodes, PostgreSQL 18 and 36 clients on two cores. The reader was killed about 4 s after two restarted nodes had caught up.
No node logged that it was the reader for 5 s, until the killed one was back and took the role. Another was then refused for too many connections. The new reader was asked to give way after 4 s,
as cut off from most nodes, and its successor opened the stream twice. The longest pause was 18.6 s, marked stale, and no step was lost.

**Cause.** A standby took any time in which it heard the reader and got no heartbeat for a large transaction, and let the reader be silent for as long. That allowance ran down by at most 0.1 s a heartbeat.
The takeover before had kept the nodes waiting for about 8 s, and ended 5 s before the kill. A closed port cuts the wait short, but the checker's proxy never refuses a connection, as a sidecar does not.
The logs do not have the allowance, so this is inferred from their times. In the simulation, a kill behind a proxy after such a wait left the lease alone for 7.9 s.

| Change | Without it | With it |
|---|---|---|
| A reader that has hung up on the log, and is silent since, gets no allowance. A stalled process keeps its connections. | simulation: the lease is taken after 7.9 s | within 0.5 s |
| A wait that has ended counts for 2 s at most. The reader's own word of a transaction of 64 MiB counts as before. | simulation: a power cut 2 s after it pauses updates for over 3 s | under 1 s |
| A successor's first stream takes whole commits if the last reader's did. | 7 streams opened again in the run below | 1 |

**Taken back.** A fourth change had three of a new stream's chores wait a second and take turns, since in one trace their logins kept two heartbeats 1.3 s apart. It was not measured by itself.
With it, `TestPausedNodesDoNotLockOutTheNext` once counted over 8 connections on starved cores. The run below still had it.
That test raced the clock: the server ended its idle transactions after 5 s, which made room for more. With a second between logins it failed so without the change, and passed once it lifted that timeout.

**Result.** The reader and the standby were killed, and then the next reader, four times in turn, with 36 clients on two cores. The builds ran once each, side by side, on a busy machine.

| Build | P8 broken | Pauses after the reader alone, s | After both, s |
|---|---|---|---|
| e2affe79 | twice | 6.6, 5.5, 1.5, 3.8 | 9.6, 8.2, 3.1, 5.5 |
| with the four changes | never | 3.3, 2.4, 2.5, 2.7 | 14.9, 8.4, 3.2, 7.9 |

The last column did not improve. It includes the restart and catching up of two nodes on those cores.

**Cost.** A successor can stay with whole commits for up to a minute longer than its predecessor would have. A status has one more field, which 0.2.0 passes over.
A reader that loses power during a large transaction is still awaited for up to 10 s.

**Tests.** `simulation/longwork_test.go`, and `TestOnlyTheFirstStreamTakesWholeCommitsAfterTheLastReader`.

## A false warning

After one such takeover a node logged that another had its name. A node that asks a cut-off reader to give way writes its own name in the lease, and that reader can commit one more heartbeat.
Heartbeats of that term, and of the node's own last, no longer count. `TestTheLastHeartbeatOfAReaderThatGivesWayIsNoNamesakes` shows this cause. The run's own logs were not kept.
