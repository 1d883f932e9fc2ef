# A rollback of the chart can stop a second node (open)

**Found by** a tester who read the code against the specifications (a model).

**How it shows.** `helm rollback` or an upgrade comes while a pod is down, `replicas` falls by several, or a release that got its autoscaler later is rolled back. Kubernetes stops more pods at once.

**Cause,** as that tester read it. Under `podManagementPolicy: Parallel`, a rolling update waits only for pods of a higher number. Use `OnDelete`, or refuse in a hook.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs spec-rollback-stops-second-node` is expected to fail.
