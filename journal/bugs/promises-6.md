# A new subscription got a row that had been revoked before it was asked for

**How it showed.** With the log a second late, a subscription got a row whose revocation had been confirmed a second earlier.

**Cause.** A result could start up to 2 s before its request.

**Fix.** A subscribe waits, outside its scope, until a heartbeat that began after it has proved a position. So does the reset after new claims or a failed resume, which would otherwise be a way round. One goroutine looks at the proofs for all who wait. No request prompts a heartbeat, so the primary's load is the same.

**Cost.** A first result waits for the next heartbeat, which comes every 100 ms, and on a node that does not read the log for its vouch too. First results' p99 rose from 20 to 215 ms, and each query's median from 1–8 to 52–198 ms, in one run each of `fanlight bench --workload workloads/issue_board --size small --duration 8s --warm-up 0s --tps 100 --nodes 2` on four cores of a busy machine. While the primary is silent nothing starts, where it did for 2 s.

**Test.** `engine`'s `TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest` and `TestASubscriptionThatNoHeartbeatFollowsIsRefusedOrWithdrawn`.

**A refresh could pass a waiting subscribe,** which then gave the new token a result from before the refresh. It now waits for a heartbeat after both: `TestASubscriptionThatARefreshPassesHoldsTheCommitsBeforeTheRefresh`.
