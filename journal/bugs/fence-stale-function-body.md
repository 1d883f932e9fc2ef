# A replaced function kept its old body

**Found** by a tester. Seconds after a slow migration, subscribers got a row that the new body hides.

**Cause.** Versions come from a snapshot, and printed text from the session's caches. A migration that was visible and had not yet told the sessions got its new version stamped on its old text.

**Fix.** `readDescription` takes a value that only `awaitTold` makes, once all that the snapshot sees has let go of its lock. It costs one list of locks for each look.

**Test.** `TestAMigrationThatIsSlowToEndIsDescribedAsItLeftThings`.
