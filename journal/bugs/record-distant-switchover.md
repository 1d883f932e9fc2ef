# A clean switchover is missed at a round trip of 80 ms

**Found by** a tester who recorded clients under faults.

**Cause.** The node kept the stream's socket only if a login was refused within 250 ms.

**Fix, cost and tests** are those of [a switchover with no stream](record-switchover-after-migration.md). The 250 ms still count where the promoted server withholds its log.
