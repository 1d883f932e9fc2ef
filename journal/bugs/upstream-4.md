# The first copy never ended on a busy database

**How it showed.** Beside overlapping transactions with many savepoints or rollbacks, each attempt failed with "initial slot snapshot too large".

**Cause.** An exported snapshot must list every ID since the oldest open transaction that has not committed, and has little room.

**Fix.** After that error the slot is made without a snapshot, and every table is marked. Each is then copied at a snapshot of its own, beside the
stream.

**Cost.** That way is slower than a first copy, and tables become live one by one.

**Test.** `TestAFirstCopyBesideManyRollbacks`.

`TestAFirstCopyWithoutASnapshotBesideWritesAndMigrations` adds writers, and columns that swap names, during that copy.
