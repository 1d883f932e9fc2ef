# More than 8 connections under an owner's login

**How it showed.** With the reader paused for a second or more, `pg_stat_activity` had 9 or 10 of the cluster's connections.

**Cause.** Each node could open four, and a login without a limit refused none. A successor opened several before it had ended the old reader's five,
and that one reconnected before it learnt that it was replaced.

**Fix.** A node has one ordinary connection, which the standby's lookout shares. It gets four once it has a term and has evicted the others. Logins
take turns, and each of a reader's ends with a look at the term. A closed connection counts until the server has let go.

**Cost.** One more statement for each of the reader's logins, and they no longer overlap. Three further nodes that log in at one moment can still pass
8, since a node must log in to learn anything.

**Test.** `TestReadersThatWereReplacedGetOneConnectionEach` and `TestAPlaceIsFreeOnlyWhenItsSessionHasEnded`.
