# Nodes mixed up two servers that take writes

**How it showed.** A tester (a model) of the operator's tools listed two hosts, failed over to the second, and started the first again. At the next rewrite of a
table, a user got a row that had been taken from her on the second. The whole cluster then went back to the first. When one name moved between two live servers, a
reader with sessions on both never opened its stream.

Testers (models) of the fixes found more. A follower that had made no login during a failover went back to a former primary. So did any node while the promoted server was down,
if it or the former primary had restarted. So did one that found the promoted server full, and it stayed. And a node that started during a drill left the live primary for the promoted standby, as did the whole cluster if that node found the primary full, or the reader
and its standby had died, or the reader alone lost its link to the primary. A node also took the first of two standbys that had been promoted to the same number.

**Cause.** Nothing compared a pooled session's server with the stream's, and each login took the first host that was no standby. The first fixes kept the latest
timeline in memory only, took a restart of the former primary for a restore, and always preferred the later timeline. A reader that was cut off waited a second, which is less than a takeover.

**Fix.** While a copy or a stream runs, a session on another server than the replication connection's is closed, and a login there goes on to the next host. If the
URL has no other, the stream ends.

Each node keeps the timeline that the cluster followed, and its host, on disk and in its statuses. It refuses an earlier one, and a reader that learns of a later one ends its
stream. It goes back only if that very host answers on an earlier timeline, or `--db` no longer lists it. An epoch rises then, so that a peer's old news does not undo that.

A node asks the other hosts whenever it reaches a server that it has not used for 2 s. The later timeline wins, unless nodes are using the earlier and the later has no heartbeat of theirs. A slot is no such sign, since a standby can have a copy.
A server counts as in use for 30 s after its reader was last heard, unless it has restarted. Of two with one number, the one in use wins, and then the one last followed.
A reader asks the same every 10 s. A node that knows no better waits up to 30 s for a host that is too full to ask.
A node that cannot reach the followed host takes no other that nodes have not used, until 5 s after it started, last used that host or last heard a peer read there.

**Cost.** One or two more statements at each login. A node that starts or comes back to the database also logs in at the other hosts, which takes 2 s if one is silent.
Since that costs it its turn at the lease, it then does not ask again for 30 s while it stays on one server, and could miss a failover in that time.
A later timeline is followed no sooner than a second after the last use of the earlier, and no sooner than 5 s if its host does not answer as a primary. A restore to an earlier timeline on another host stays stale until the
operator takes the promoted host out of `--db`. After a failover in which nodes never lose the former primary, they all stay there until it is stopped.
Statuses have one more field, which nodes without it ignore, so no format has changed.

**Open.** A node with an empty disk and no peer follows a former primary while the promoted server is down. It stays there if that server lost its last heartbeat in a crash. The last part of `TestANewNodePassesOverAFormerPrimary` is
expected to fail. No fix is possible: all that the node can reach is a primary with no record of a promotion, and a host that is down. It sees the same when the standby is down
and nothing was promoted, and must start then.

Three more cases have twins that call for the opposite answer, so `docs/cluster.md` tells the operator what to do. A name that leads back to the former primary looks like a restore
at that address. A drill during which one node loses the primary, and hears of no reader there for 5 s, looks like a failover: in both, one address is silent and the other has
a promoted server, and a failover must be followed. `TestNodesThatLoseThePrimaryForLongInADrillStayWithIt` is expected to fail for that. So does the return of a second server with the same timeline number, while the followed one is down.

A node that was down during an [upgrade](bug-upgrade-old-server.md), and starts alone while both servers run, follows the old one until it hears from a peer
(`TestANodeThatMissedAnUpgradeAndStartsAloneTakesTheNewServer`). The new server's later control row is no proof, since a trial that had nodes of its own has one too.

Just after the primary has restarted, a listed copy of the same version wins if it has nodes of its own. The same picture is right for a node that missed a move by a dump.
The end of `TestATrialWithANodeOfItsOwnDrawsNoNodeDuringARestart` is expected to fail for that. Once nodes have followed a trial, they return only when it has left `--db`.

**Test.** `TestSessionsStayOnTheStreamsServerWhenAnEarlierHostStarts`, `TestAStreamEndsWhenItsNameLeadsToAnotherServer`, `TestRestartedNodesWaitForThePromotedServer`, and
those of `internal/follow/source/timeline_test.go`. The first fixes' test that a former primary is followed once it restarts asserted the bug.
`TestAnEarlierTimelineIsFollowedOnTheWordOfTheLatersHost` replaces it. `TestASilentServerIsUsedAgainOnceItAnswers` had a node leave one working server for another, and now stops that one first.
