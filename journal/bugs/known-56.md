# One visitor held up 63 others

**Found** by a reading of the journal. Testers then showed it.

**Cause.** [Steady costs](pool-visitor-with-steady-cost-stalls-strangers.md) and [waits](disk-visitor-waits-for-index.md) went uncounted.

**Fix.** As there.

**Cost.** As there.

**Test.** As there.

**Left.** Strangers still wait for about 250 ms before they part. A commit to cold rows still delays later ones by its read, since commits apply in order.
