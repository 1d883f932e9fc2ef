# A write just after a refresh showed no patch

**How it showed.** The refresh had changed a claim that nothing reads. Found by a tester of the fixes (a model).

**Cause.** [The rule of origins](client-tenant-switch-in-outage.md) gave the write the new claims, while the rows still had the old.

**Fix.** While a node serves the client, a guess has the claims of the rows that it is made from. So a reset for the new ones drops it.

**Cost.** None.

**Test.** "a write amid a refresh…" in `clients/js/test/mutate.test.tsx`.
