# A plain refresh dropped all patches

**How it showed.** A deleted row came back for a moment, since another query read `exp`. Found by a tester of the clients (a model).

**Cause.** Any reset `claims` was taken for other claims.

**Fix.** By [the rule of origins](client-tenant-switch-in-outage.md), a reset drops only the patches of other claims.

**Cost.** None.

**Test.** "a refresh that resets a query…" in `clients/js/test/mutate.test.tsx`.
