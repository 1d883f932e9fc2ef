# A claim's path in another spelling found nothing, in silence

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** With `--jwt-role-claim /app_metadata/role`, a guest got the default role. `revoke --claim .app_metadata.org=7` succeeded, and revoked nobody.

**Cause.** The flags took only dots, and `--setting` only a pointer. A path that found nothing counted as a token without the claim.

**Fix.** [One type](../claim-paths.md) reads every path, in both spellings, and refuses the others.

**Cost.** A key that starts with `.` or `$`, or has quotes or brackets, must now be written as a pointer. Stored revocations and mappings are read as before. A mapping with dots now also finds a nested claim.

**Tests.** `TestAPathIsFollowedOrRefused`, `TestTheFlagsFollowAPathOrRefuseIt` and `TestWhateverAPolicyReadsAtAPathRevokesThatToken`.
