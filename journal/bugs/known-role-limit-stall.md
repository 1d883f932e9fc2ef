# The reader stalled when its role's limit refused it

**Found by** a load test, once. Amid large transactions on busy cores, the reader was refused by its role's limit of 6, and passed no commit for 20 s. Nodes allow themselves 4 sessions for the reader and 3 for the others.

**Cause,** by reading. The pool of that time tied each borrower to a login of its own, so a refusal failed a question that an open session could have answered. The package `lender` has since replaced it.

**Tried.** We lowered the role's limit under a reader to 3, which is what three other nodes leave it, and to 2. We then ran commits of 200,000 rows, a backfill, a reload, changes to a setting and a role, and a rewrite, and ended both senders.
No commit waited over 3.3 s, on three busy cores, and nobody was reset. With 2 sessions the rewritten table was not copied, since a read needs one to watch for rivals. With 3 it was.

**Not built.** The reader could end other nodes' sessions when it is refused. That would fail the logins of starting nodes, for a stall that no longer shows.

**Tests.** `TestASessionThatComesFreeOvertakesALogin` and `TestAReaderKeepsItsSessionsOnAFullServer`.
