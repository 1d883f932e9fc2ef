# An earlier release confirmed a revocation that it could not read

**Found by** a tester of operations (a model).

**How it showed.** Amid a rolling upgrade from d8a877a4, `revoke --claim /app/org=7` succeeded, and the old nodes served the token until they were upgraded.

**Cause.** They store any entry, and read its claim only by dots. Their answer counted as a confirmation.

**Fix.** It does not for a JSON pointer, so the command fails and names those nodes.

**Weighed.** Sending them the claim with dots. That is another entry, which would spread back and outlast the pointer's `--undo`.

**Cost.** Until the upgrade ends, such a claim must be written with dots.

**Test.** `TestAnEarlierReleaseConfirmsNoRevocationThatItCannotRead`.
