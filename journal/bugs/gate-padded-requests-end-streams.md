# A visitor's padded requests ended another's stream

**How it showed.** 14 waiting questions with 10 MB of spaces got another user a 503, and ended their `/live`. Found by a tester of the gateway (a model).

**Cause.** A body counted 36 times for as long as its answer took, in a budget with no payer, where a live stream failed as readily as a new request.

**Fix.** Once decoded, only the queries count. Decoding takes [a place](gate-compressed-requests-stall-node.md), and the budget [has payers](gate-slow-reader-refuses-others.md) and favours live streams.

**Cost.** One user's new requests get three quarters of the budget.

**Test.** `TestARequestThatWaitsCountsOnlyForItsQueries`, `TestNewRequestsLeaveLiveStreamsRoomToGrow`.
