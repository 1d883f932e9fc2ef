# A path in `writerClaims` counted no claim

**Found by** a tester of faults that other systems have reported (a model).

**How it showed.** With `writerClaims: ["app_metadata.org_id"]`, a write that was made offline in one tenant committed in the next.

**Cause.** Only top-level names were kept, and a name that matched none was ignored. Kotlin did the same.

**Fix.** Both clients follow a path [as a node does](../claim-paths.md). If a name finds nothing, all claims count, since it may be a slip for the one that matters.

**Cost.** Writes that were saved under a path are `held` after the upgrade, until `adopt()`. [Those under plain names are not.](edge2-upgrade-holds-saved-writes.md)
 So are a user's writes when any claim changes, if their token lacks a listed one.

**Tests.** `writer.test.ts`, and `TestAWriteIsHeldInAnotherTenantHoweverThatClaimIsNamed` for Kotlin.
