# A node can miss a revocation that neither its disk nor the database shows it

**How it showed.** The simulation found it. A node was down, the database was down too, and `revoke` succeeded on the others. That node then reached the database before any of them, heard none of them, and served the token until it did.

**Cause.** Neither its disk nor the lease had any trace of the entry.

**Fixed** for each node of the roster: without the database, [the command now needs them all](keeper-rejecting-cut-confirms-revocation.md). We had first passed that over, since it refuses more. But a failed change still spreads, so the refusal only tells the truth.

**What remains.** A node that had left the roster earlier, or a new one, can still be first. No fix is possible while both of these hold: the command succeeds without the database, and a node serves without a majority.
The command says when the database lacks the change, and `in_database` does in its JSON. Having a lone node wait 30 s for its peers only delays the same answer, and slows every recovery.

The lease's list is also of no use to nodes that have [lost both their disks and their secret](keeper-new-secret-lifts-revocations.md). They refuse to serve, unless the database has restarted meanwhile. It then shows them the same bytes as a clone shows a staging cluster.

**Test.** `TestANodeThatWasDownWithTheDatabaseKnowsOfARevocation` is expected to fail.
