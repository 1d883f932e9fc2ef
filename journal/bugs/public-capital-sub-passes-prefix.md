# A claim called `Sub` let one issuer sign for another's users

**Found by** a tester of faults that other systems have reported (a model).

**How it showed.** An issuer with the prefix `partner|` signed `"Sub": "42"`. A policy that reads `request.jwt.claim.sub` saw plain `42`, and gave that user's rows.

**Cause.** Sign-in vets and rewrites only the exact names, while a setting's name finds a claim in any case. The same held for `Iss`, `Aud` and `Role`.

**Fix.** A setting that names one of those four reads only the spelling that sign-in vets. [The decision](../claim-paths.md) says why the token is not refused.

**Cost.** A token that has only `Sub` is now nobody to `request.jwt.claim.sub`, as it always was to quotas and the audit log.

**Test.** `TestNoOtherSpellingStandsInForAClaimThatSignInVets`.
