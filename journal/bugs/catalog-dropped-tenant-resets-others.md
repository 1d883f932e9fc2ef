# A dropped table reset the readers of its namesakes

**Found** by two testers, also as record-dropped-namesake. Dropping one tenant's schema reset another tenant, and so did each temporary table after it.

**Cause.** Its dead row looked like a namesake that came and went. A schema that came or went was also taken to have had any name, and so to have been on any search path.

**Fix.** The look that sees a relation go counts one dead row at its name and schema, for as long as a slot surely keeps that. Any other number is doubted. A schema with one entry in the index of OIDs was never renamed.

**Left.** An old snapshot keeps the row after the slots have let go, and nothing proves that it is still the same one. That, and a drop during a takeover, still reset.
In the recorder's seed 874956763, one such drop reset the same readers again 4 s later, at the next migration. The fence's tests did not reproduce that second reset.

**Test.** `TestADroppedTenantHidesNoOtherNamesake`. `TestANamesakeThatIsDroppedDuringATakeoverDisturbsNobody` is expected to fail.
