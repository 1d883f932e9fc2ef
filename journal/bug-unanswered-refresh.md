# A refresh that was never answered cost a reset

**How it showed.** In one run of the recorder on the stand-in, the nodes died before they had answered a client's refreshes. Its resume got the reset `claims` in place of 28 s of steps. No row was wrong. Found by a tester (a model).

**Cause.** A cursor binds all claims but `exp`, `iat`, `nbf` and `jti`. A refresh that changes others, such as Clerk's `fva`, renews the cursors when the node takes it up.
Both libraries resume with their latest token. So from setting a token until its cursors arrive, a resume pairs new claims with old cursors.

**Fix.** A plan's rows depend on claims only through its arguments. A user's cursor now has a second MAC, over the user, the query and a digest of those arguments and their values.
A node that gets other claims of the same user binds its own plan to them. If the digest is the same, and every later catalog in its log gives a plan that takes the same arguments,
then the replay is the same under both tokens. It replays, and renews the cursors. So wider claims never read a past that the client was not there for. Clients need no change.

An accept also shares a batch with its cursors, where it left before them.

Presenting the former token was weighed too. It needs a new request, which earlier nodes refuse, and helps only clients that send it.

**Cost.** A user's cursor is 16 bytes longer, and takes one more MAC. If a migration in the same gap changes what a query takes from claims or parameters, the resume is still reset, since nothing says what the former claims were.

**A second cause of lost rows.** A result that was stale at the reset `expired` forgot which plan had given it. The next refresh of an unread claim then ended it with 55006. It now keeps the plan, as in a replay.

**Tests.** Those of `engine/binding_test.go`; `gateway`'s `TestACursorVouchesForItsBindingToItsOwnUserAlone` and `TestAnAcceptComesInOneBatchWithItsCursors`; `e2e`'s `TestARefreshResetsOnlyIfAChangedClaimIsRead`.
