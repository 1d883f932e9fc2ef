# A refresh that was never answered cost a reset

**How it showed.** In one run of the recorder on the stand-in, the nodes died before they had answered a client's refreshes. Its resume got the reset `claims` in place of 28 s of steps. No row was wrong. Found by a tester (a model).

**Cause.** A cursor binds all claims but `exp`, `iat`, `nbf` and `jti`. A refresh that changes others, such as Clerk's `fva`, renews the cursors when the node takes it up.
Both libraries resume with their latest token. So from setting a token until its cursors arrive, a resume pairs new claims with old cursors.

**Fixed in part.** The accept left in a batch of its own, before the cursors, so even a client that had been answered could be reset. They now share a batch, which is sent at once.

**Cost.** Such a refresh may take one more progress record.

**Open.** An unanswered refresh still costs the reset. Two ways were weighed, and neither was built:

- The node could replay under the new claims. But a cursor does not say what the old ones were, and wider claims would read a past that the client was not there for.
- The client could resume with its last accepted token, and then refresh. But that token may have expired, or be that of a user who has signed out.

**Tests.** `gateway`'s `TestAnAcceptComesInOneBatchWithItsCursors`. `client`'s `TestARefreshThatItsNodeNeverAnsweredCostsNoStep` is expected to fail.
