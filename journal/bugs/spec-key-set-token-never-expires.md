# A key set's token without `exp` never expired

**Found by** a tester who read the code against the specifications (a model).

**How it showed.** By reading. A provider also signs what is no sign-in, such as OpenID Connect's UserInfo, with the same `iss`, `aud` and `sub` and no `exp`. That would have signed in for good.

**Cause.** A missing `exp` meant no expiry, whoever had signed.

**Fix.** A token that a key set verifies needs an `exp`, which ID tokens and RFC 9068's access tokens must have. One that the operator's own secret signs still does not. `typ` is not read, since providers do not agree on it.

**Cost.** An issuer with a key set that leaves `exp` out must add it.

**Test.** `TestAKeySetsTokenMustExpire`.
