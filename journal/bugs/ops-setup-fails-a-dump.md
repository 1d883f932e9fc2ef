# Running the setup again fails a dump

**Found by** a tester of the operator's tools: `could not open relation with OID`.

**Cause.** Each run dropped and made the view `fanlight.settings`, and `pg_dump` locks no views.

**Fix.** Only a view of an earlier shape is dropped. It costs nothing.

**Test.** `TestInstallAgainChangesNothing` now compares the OIDs of all that is in the schema.
