# REINDEX CONCURRENTLY copied a table again if its identity was a plain index

**Found by** a tester (a model) of the core.

**How it showed.** A table has `REPLICA IDENTITY USING INDEX` on a unique index that belongs to no constraint. After `REINDEX CONCURRENTLY`, it was copied again and its readers got the reset `copy`.

**Cause.** A key is known by its constraint's OID, or else its index's. The rebuilt index has a new one, and looks like a key that was dropped and made again, perhaps around duplicate rows.

**Fix.** If the table's own row is unchanged, its identity was never `FULL`. Each logged row then names its key, which is a valid unique index. The decoder already has the table copied for a row with another key or none,
so the new OID needs no copy by itself. It costs nothing.

**Tests.** `TestRebuildingAnIdentitysIndexDisturbsNobody`, and for the twin `TestDuplicatesBetweenTwoIndexesOfAnIdentityAreNeverApplied`.
