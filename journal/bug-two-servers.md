# A table was copied from one server into another's history

**How it showed.** A tester (a model) of the operator's tools listed two hosts, failed over to the second, and started the first again. At the next rewrite of a
table, a user got a row that had been taken from her on the second. The whole cluster then went back to the first. When one name moved between two live servers, a
reader with sessions on both never opened its stream.

**Cause.** Nothing compared a pooled session's server with the stream's, and each login took the first host that was no standby.

**Fix.** While a copy or a stream runs, a session on another server than the replication connection's is closed, and a login there goes on to the next host. If the
URL has no other, the stream ends. At other times a node passes over a host whose timeline is earlier than another's in the URL. It asks the others once for each
server that it reaches.

**Cost.** One or two more statements at each login, and up to 2 s at a node's first login if another host is silent. A node that has seen a later timeline follows
an earlier one only after its restart.

**Open.** A node that starts while the promoted server is down or hangs follows a former primary that takes writes. Its subscribers get the reset `history`, and then
that server's rows, with those that were revoked on the promoted one. A former primary must therefore be fenced. The last part of `TestANewNodePassesOverAFormerPrimary`
is expected to fail. These remedies were weighed, and none was built:

- Asking the server. A former primary has no record of the promotion. It has the same bytes as a snapshot of its disk that was restored on purpose, which nodes must follow.
- Waiting for every host in the URL. No node could then start after an ordinary failover, while the old primary is down.
- Refusing a timeline before the one on the node's disk. That refuses such a restore too. Keeping the host with the timeline would allow a restore on that host, but only
  nodes that log in learn the host, so it would have to travel in the log. A node with an empty disk would still know nothing.

**Test.** `TestSessionsStayOnTheStreamsServerWhenAnEarlierHostStarts`, `TestAStreamEndsWhenItsNameLeadsToAnotherServer` and `TestANewNodePassesOverAFormerPrimary`.
