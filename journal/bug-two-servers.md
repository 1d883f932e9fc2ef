# A table was copied from one server into another's history

**How it showed.** A tester (a model) of the operator's tools listed two hosts, failed over to the second, and started the first again. At the next rewrite of a
table, a user got a row that had been taken from her on the second. The whole cluster then went back to the first. When one name moved between two live servers, a
reader with sessions on both never opened its stream.

A tester (a model) of the fixes found two more. A follower that had made no login during a failover went back to a former primary that had only been cut off. And after a
failover, nodes refused a server that was restored to an earlier timeline, until they were restarted.

**Cause.** Nothing compared a pooled session's server with the stream's, and each login took the first host that was no standby. The first fix asked the other hosts only once
for each run of a server, and never forgot a timeline.

**Fix.** While a copy or a stream runs, a session on another server than the replication connection's is closed, and a login there goes on to the next host. If the
URL has no other, the stream ends. At other times a node passes over a host whose timeline is earlier than another's in the URL. It asks the others whenever it
reaches a server that it has not used for 2 s. A server with an earlier timeline counts as restored if it has run for 15 s, and the node has seen the later one nowhere since it started.

**Cost.** One or two more statements at each login. A node that starts or comes back to the database also logs in at the other hosts, which takes 2 s if one is silent.
Since that costs it its turn at the lease, it then does not ask again for 30 s while it stays on one server, and could miss a failover in that time.
A restored server that ran beside the promoted one is followed only once it, or the node, is restarted.

**Open.** While the promoted server is down or hangs, a node follows a former primary that takes writes, unless it has seen the promoted one since the former started.
A node that has just started has not, and a follower may not have. Subscribers get the reset `history`, and then that server's rows, with those that were revoked on the promoted one.
A former primary must therefore be fenced. The last part of `TestANewNodePassesOverAFormerPrimary` is expected to fail. No remedy is whole:

- Asking the server. A former primary has no record of the promotion. It has the same bytes as a snapshot of its disk that was restored on purpose, which nodes must follow.
- Never forgetting a timeline. That was the first fix, and it refused such a restore. Keeping the timeline on disk would too, and a node with an empty disk would still know nothing.
- Waiting for every host in the URL. No node could then start after an ordinary failover, while the old primary is down.

**Test.** `TestSessionsStayOnTheStreamsServerWhenAnEarlierHostStarts`, `TestAStreamEndsWhenItsNameLeadsToAnotherServer`, `TestANewNodePassesOverAFormerPrimary`,
`TestANodeThatMissedAFailoverPassesOverTheFormerPrimary` and `TestAnEarlierTimelineIsFollowedOnlyIfItStartsAfterTheLaterIsGone`.
