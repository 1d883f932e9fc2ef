# Giving the issuer its name lifted revocations

**Found by** a tester of operations (a model).

**How it showed.** A token was revoked with `--issuer unnamed`. After a restart with `--jwt-issuer`, it worked again, though the entry was still listed.

**Cause.** `unnamed` matched only while the flags' issuer had no name.

**Fix.** Once no issuer is nameless, such an entry counts for all of them.

**Weighed.** Matching the flags' issuer alone fails if the old one moves into `--issuers`. Storing the name at the command cannot work, since its tokens need have no `iss`.

**Cost.** Another issuer's user with the same claim is then refused too, until the entry is undone and given again with the name.

**Test.** `TestARevocationOutlastsTheNamingOfItsIssuer`.
