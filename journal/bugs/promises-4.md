# More than 8 connections under an owner's login

**Found by** a review of 5b3f869, by models.

**How it showed.** With the reader paused for a second or more, `pg_stat_activity` had 9 or 10 of the cluster's connections. After the first fix, a tester (a model) saw 9
with 5 nodes after the primary had paused for 4 s or all nodes had restarted, and 10 with 12 nodes after a pause of 10 s.

**Cause.** Each node could open four, and a login without a limit refused none. A successor opened several before it had ended the old reader's five,
and that one reconnected before it learnt that it was replaced. A node whose call hung gave its turn to the next, without end, and each kept its connection for a second or two after its turn.

**Fix.** A node has one ordinary connection, which the standby's lookout shares. It gets four once it has a term and has evicted the others. Logins
take turns, and each of a reader's ends with a look at the term. A closed connection counts until the server has let go.

Each status says whether its sender may have a connection. A node that hears three such beside the reader waits, and a node closes its connection half a second after its last call.
Nodes whose calls have hung go to the back of the line. With 12 nodes, pauses of 4 and 10 s and a restart of all then showed at most 8, twice each, sampled every 5 ms.

**Cost.** One more statement for each of the reader's logins, and they no longer overlap. If three nodes beside the reader have links that hang, the next waits for their calls
to time out. In the simulation, with six such nodes of seven, the takeover takes 9.1 s, and 6.7 s without the wait. Statuses have two more fields, which nodes without them ignore.

**Test.** `TestReadersThatWereReplacedGetOneConnectionEach`, `TestAPlaceIsFreeOnlyWhenItsSessionHasEnded`, `TestAFrozenDatabaseLinesUpNoMoreNodesThanThereIsRoomFor` and
`TestANodeWithAGoodLinkGetsItsTurn`.

**Open.** Nodes that cannot hear each other can still pass 8, as `TestNodesThatLogInAtOnceStayWithinEightConnections` shows. Nodes cannot prevent that: each may be the only
one alive, so it must log in, and it learns of the others only then. A limit on the login would, but this one is the application's own, whose connections would count against it.
