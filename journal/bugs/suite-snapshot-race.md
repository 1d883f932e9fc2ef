# The race detector caught connections that part writing to one snapshot

**Found** by a full run of the suite, which failed with a data race in the engine.

**Cause.** That of [the merged step of another position](pool-merged-step-of-another-position.md): `diff` and `looksLike` wrote to a snapshot that several scopes held.

**Fix.** The same.

**Cost.** The same.

**Test.** `TestScopesAtDifferentPositionsUseOneSnapshotAtOnce`. It replaces a test's look at the private fields that the first fix kept empty.
