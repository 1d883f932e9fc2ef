# A GRANT failed when it met the reader's ALTER TABLE

**How it showed.** Before PostgreSQL 18, a `GRANT` on a table failed with "tuple concurrently updated" if the reader was setting its replica identity
just then.

**Cause.** A `GRANT` takes no lock there. It waits for the other change, and fails if that commits.

**Fix.** `fanlight.identify` rolls back if someone waits for its transaction, and otherwise commits without waiting for the disk.

**Test.** `TestAGrantThatMeetsTheReadersChangeSucceeds`.
