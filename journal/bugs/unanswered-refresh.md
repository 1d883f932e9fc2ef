# A refresh that was never answered cost a reset

**How it showed.** In one run of the recorder on the stand-in, the nodes died before they had answered a client's refreshes. Its resume got the reset `claims` in place of 28 s of steps. No row was wrong. Found by a tester (a model).

**Cause.** A cursor binds all claims but `exp`, `iat`, `nbf` and `jti`. A refresh that changes others, such as Clerk's `fva`, renews the cursors when the node takes it up.
Both libraries resume with their latest token. So from setting a token until its cursors arrive, a resume pairs new claims with old cursors.

**Fixed in part.** An accept left before its cursors, so even a client that had been answered could be reset. They now share a batch.

**The rest is the promise itself.** Only a refresh on an open connection spares a reset, and a cursor is useless to other claims. So a resume with new claims and old cursors gets the explicit reset `claims`.

**Tried, and undone.** A cursor had a second MAC, over the user, the query and a digest of its plan's arguments. A node replayed under other claims of that user if all its plans since the cursor's position took the same arguments.
That spared the reset, but broke that promise, and the recorder of the promises reported it under P7.

**A second cause of lost rows.** A result that was stale at the reset `expired` forgot which plan had given it. The next refresh of an unread claim then ended it with 55006. It now keeps the plan, as in a replay.

**Tests.** `client`'s `TestARefreshThatItsNodeNeverAnsweredIsAnExplicitReset`, `gateway`'s `TestAnAcceptComesInOneBatchWithItsCursors` and `engine`'s `TestARefreshOfAnUnreadClaimAfterAnExpiredResumeWithAStaleResult`.
