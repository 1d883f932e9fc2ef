# A revoked device kept its rows

**Found by** a tester (a model) who tried faults that users of other systems have reported.

**How it showed.** The session was ended at the provider, and then revoked. The client heard so, but showed its rows as stale for good, also at its next start.

**Cause.** Rows went only after three refusals, and a token function that fails brings no second one.

**Fix.** A refusal that ends with `token was revoked` drops the rows and erases the user's saved ones at once. The client goes on asking for a token. Rows that a slow store gives later do not show.

**Cost.** A user who is revoked and signs in again loads all results anew.

**Test.** Those of a revocation in `clients/js/test/signout.test.ts`.
