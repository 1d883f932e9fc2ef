# A revoked row stays in rows that were saved under earlier claims (open)

**Found by** a tester of the offline client (a model), in TypeScript. Kotlin keeps one set of rows for a user.

**How it shows.** A user's claims change, as at a new sign-in with another `sid`, or when a role is taken away. The device reaches a node, and the rows under the old claims stay in its store. They show to no other claims, but the manual said that a revoked row goes by then.

**Cause.** The store keeps four sets of claims, so that a tenant's rows outlast a visit to another. A node can judge only those of the present token.

**Narrowed.** A save erases what its user has left under other claims for over a day. Before, those rows stayed until a sign-out, an error, or three more sets of claims.

**Weighed.** To erase them at the first save closes the leak. But a technician who kept one tenant's jobs in the morning, and then worked for another, would find them gone with no signal. Two tabs of two tenants would also erase each other's rows every few seconds. A day is how long `client.keep` holds by default.

**Cost.** A user who comes back to a tenant after more than a day loads its results whole.

**Test.** "rows under other claims go when their own user saves a day later" in `offline-owners.test.ts`. Its last case is what is left.
