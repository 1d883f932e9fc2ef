# After a fix, an upgrade held saved writes back

**Found by** a tester of the fixes (a model).

**How it showed.** With `writerClaims: ["role", "tenant"]` and a token with no tenant, a write that d8a877a4 had saved was `held`, and never sent.

**Cause.** [All claims now count](public-nested-writer-claim-counts-nothing.md) if a name finds nothing, so the owner's digest changed. That had been accepted as a cost, wrongly: stored data must open whole.

**Fix.** TypeScript and Kotlin also own writes under the earlier digest, unless a listed name is a path. Those may be another tenant's, and stay `held`.

**Test.** "so do those that were saved beside a name which the token lacks, unless that is a path". Kotlin's has none.
