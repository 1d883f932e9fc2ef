# A revocation missed a role in a token's list

**Found by** a tester of faults that other systems have reported (a model).

**How it showed.** A token had `"role": ["contractor", "authenticated"]`. `revoke --claim role=contractor` succeeded, and the token went on working. That tester also saw `orgs.id=7` miss `"orgs": [{"id": 7}]`, and `org=7` miss `7.0`.

**Cause.** Sign-in overwrote `role` with the role that it chose, before it kept the claims by which revocations judge.

**Fix.** A grant has a `Mark`, with both roles. Revocations and `inspect` judge by that, and [match all that a policy could read](../claim-paths.md).

**Cost.** A second copy of the claims, for each connection whose written role is not the chosen one.

**Test.** `TestARevocationRefusesItsOlderTokensAndNoOthers`.
