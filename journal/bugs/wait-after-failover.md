# After a failover, `waitFor` ended before the write showed

**How it showed.** A standby that was 1 MB behind was promoted, and the application wrote to it. `waitFor` resolved within 51 ms with the old row, 2 s before the reset `history`. Found by a tester (a model) of the clients.

**Cause.** The write's position was below the client's in the former history, and a position does not name its history.

**Fix.** Both libraries also wait until their results are fresh as of the call, which no history that ended before it can be. While only that is missing, they send an await every 50 ms. Nodes need no change.

**Cost.** A wait takes a heartbeat or two, of 100 ms each, where it could end at once. It no longer ends while the client is offline. The benchmark times resumes with Go's `Reach`, which waits for the position alone.

**Test.** `conformance`'s `TestWaitForDoesNotTrustAPositionOfAHistoryThatMayHaveEnded`.
