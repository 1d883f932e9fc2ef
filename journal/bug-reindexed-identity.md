# REINDEX CONCURRENTLY copies a table again if its identity is a plain index (open)

**Found by** a tester (a model) of the core.

**How it shows.** A table has `REPLICA IDENTITY USING INDEX` on a unique index that belongs to no constraint. After `REINDEX CONCURRENTLY`, it is copied again and its readers get the reset `copy`. No row is wrong.
A plain `REINDEX`, or a key that is a constraint, resets nobody.

**Cause.** A key is known by its constraint's OID, or else its index's. The rebuilt index has a new one.

**Why it is open.** No fix was built. In the catalogs it looks like a key that was dropped and made again, perhaps around duplicate rows, and that needs the copy.

**Test.** `TestRebuildingAnIdentitysIndexDisturbsNobody` in `internal/follow/source/fence` is expected to fail.
