# A guess passed to the next tenant after an outage

**How it showed.** After a switch of tenants while no node served the client, the first one's guessed row was in the second's result. Found by a tester of the fixes (a model).

**Cause.** The first fix of [patches and claims](client-patch-outlives-claims.md) dropped patches only at a reset `claims`, or when someone read the `loading` result.

**Fix.** Any reset drops the patches of other claims.

**Cost.** That of the first fix.

**Test.** "a patch does not pass to another tenant…" in `clients/js/test/mutate.test.tsx`.
