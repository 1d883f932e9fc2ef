# An old grave reset its subscriptions again (promises-2 and 3)

**Found by** a review of 5b3f869, by models.

**How it showed.** After a membership was revoked or a policy replaced, each takeover, grant or `ANALYZE` gave another reset, for as long as any slot kept the grave.

**Cause.** Every grave counted as a row that may have come and gone.

**Fix.** The stamp has the OIDs of the rows that it has seen, and a catalog whose graves all have such OIDs hides nothing. The OID of a row that no look saw alive joins them once its writers have ended and a round has answered for that. A setting's grave counts only where no row is.

Settings have no OIDs, nor do memberships on version 15, so their graves are counted. A row that one stamp has and the next lacks has left one. It stays for as long as a logical slot keeps what the transactions from the last tick on have deleted. A role with just as many graves has hidden nothing.

The doubt of a reload ended where its reader had looked, so a new reader that passed the same commits ended it later, with a second reset. It now ends
at the first commit that is 250 ms younger than the reload, for any reader. `TestEachReaderEndsTheDoubtOfAReloadAtTheSameCommit` shows that. Killing the reader of
three nodes just after such a reset did not show the repeat, in two tries, so the cause is from reading and from that test.

**Cost.** The stamp grows by a range of OIDs for each run of policies, constraints and functions, and by a key for each row without an OID.

**Open.** Some graves still count again, unless [the physical log shows](../the-trail.md) that no such row came and went:

- One without an OID whose row no stamp saw alive, that was made while no reader watched, or that outlasts a restart or the slots. Its number is no proof, since a row that is not yet committed counts the same, and may commit and be deleted while the number stands still. `TestADeadRowThatCannotBeCountedIsDoubtedOnce` shows it.
- That of a table or type whose name is also in another schema.
- A known one, while its catalog has an unknown one too. The index by table and the index by OID are cleared apart, so their counts cannot be set against each other.

A new reader whose head was before the end of any other doubt ended that later than the last one did. A client that had the lost entries was reset again.
The catalogs do not say when a change was made, so only those entries knew that it was over.

That is the recorder's D2b. Seed 735413452 with `-nodes 3 -migrate 1s`, and only kills, pauses and cuts of the reader, gave 43 in 16 faults. Of those, 39 followed a reader that was cut off from its peers and went on serving its own clients.
A client cannot keep its rows there, since the new reader knows no step of its span. So the new reader [searches the physical log](../retracing.md), and ends its doubt at the last commit that changed a catalog.
The reset still repeats if another migration follows the client's position, or if that search is not made.

The recorder's D2d, a reset with another change's reason, did not occur in that run. By reading, it has two causes. A result that resumes stale, at a position where the next reader has no doubt, always got `schema`.
Its cursor now has the reason, in a last byte of the binding that 0.3.0 ignores. And a span with two kinds of change has one reason, which may be that of a needless doubt. Neither costs a reset that would not have come.

Under an owner's login on version 15, the promise check reports hundreds of second resets for roles. It gives that name to any unwarranted reset within 45 s of a change to a role, once for each
subscription, so it covers three causes. In a run that logged each new reader's findings, 8 of 18 doubted [a time that no session had watched](upstream-6.md), and found no grave. Two more also
found a membership's grave that no stamp had counted, which is the first case above. Of that run's 51 such resets, 16 came after the one kind and 35 after the other.

**Test.** `TestTheDeadRowsOfKnownRowsDisturbNobody`, `TestARowThatCameAndWentIsDoubtedOnce`, `TestACountedDeadRowHidesNoOther`.
