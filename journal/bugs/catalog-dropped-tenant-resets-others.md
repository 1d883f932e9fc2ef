# A dropped table reset the readers of its namesakes

**Found** by two testers, also as record-dropped-namesake. Dropping one tenant's schema reset another tenant, and so did each temporary table after it.

**Cause.** Its dead row looked like a namesake that came and went. A schema that came or went was also taken to have had any name, and so to have been on any search path.

**Fix.** The look that sees a relation go counts one dead row at its name and schema, for as long as a slot surely keeps that. Any other number is doubted. A schema with one entry in the index of OIDs was never renamed.

**Second fix.** An old snapshot keeps the row after the slots have let go, and no count proves that it is still the same one. That, and a drop during a takeover, still reset, and so did a tenant that was not yet committed.
[The physical log](../the-trail.md) now shows that no relation of that name came and went. Without that log they still do.

**Tests.** `TestADroppedTenantHidesNoOtherNamesake` and `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo`.
