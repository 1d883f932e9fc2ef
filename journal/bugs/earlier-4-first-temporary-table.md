# A session's first temporary table reset readers of its namesake

**How it showed.** While its transaction was open, a look took it for a table that hid the lasting one.

**Cause.** Its schema was not yet visible, so it did not count as temporary.

**Fix.** Schemas that cannot be seen count only if a lasting schema has a grave.

**Cost.** None.

**Test.** `TestASessionsFirstTemporaryTableHidesNothing`.
