# Giving up left the rows of earlier claims

**How it showed.** A refresh changed a claim, and that token expired. The row stayed on the device. Found by a tester of the clients (a model).

**Cause.** Only the present claims' snapshot was erased.

**Fix.** Each snapshot names a hash of its `iss` and `sub`. Giving up erases all of that user's and all that the client used. A query's error erases those of the other claims.

**Cost.** One query's error costs the user's other tenants their saved rows.

**Test.** "giving up erases what the user saved…" in `clients/js/test/offline-owners.test.ts`.
