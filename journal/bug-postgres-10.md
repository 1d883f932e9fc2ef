# Updates failed for a whole index build after a key was dropped

**How it showed.** After `DROP CONSTRAINT` and `CREATE UNIQUE INDEX CONCURRENTLY`, every `UPDATE` failed until the build ended.

**Cause.** Dropping a table from a publication takes the lock that the build holds.

**Fix.** After a quarter of a second of that, the reader drops the publication and creates it again in one transaction, which locks no table.
Switching it off instead would keep all tables stale for the whole build.

**Cost.** The other tables are then copied again, and their readers get a reset.

**Test.** `TestUpdatesWorkWhileANewKeyIsBuilt`.

**Open.** Updates fail between the `DROP` and the reader's next pass (`TestAnUpdateRightAfterItsKeyIsDropped`). Only an event trigger could act inside the
migration's transaction, and that needs a superuser.
