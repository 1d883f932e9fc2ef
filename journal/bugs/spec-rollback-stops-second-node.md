# A rollback of the chart can stop a second node (open)

**Found by** a tester who read the code against the specifications (a model).

**How it shows.** `helm rollback` or an upgrade comes while a pod is down, `replicas` falls by several, or a release that got its autoscaler later is rolled back. Kubernetes stops more pods at once.

**Cause,** as that tester read it. Under `podManagementPolicy: Parallel`, a rolling update waits only for pods of a higher number. Use `OnDelete`, or refuse in a hook.

**Fixed for `replicas`.** An upgrade that would delete more than one node is refused, unless it asks for none (`TestNewZonesOrAutoscalingKeepTheNodesThatRun`). So going from 6 to 4 takes two upgrades.
From 3 to 2 the list of peers changes too, so one pod restarts as another goes.

**Why the rest is open.** A rollback renders no template, so the chart cannot look at the pods.

| Way | Why not |
|---|---|
| `OrderedReady` | After an outage, the first node may need another's log before it is ready. The field also cannot be changed. |
| A hook that refuses while a pod is down | It would refuse the rollback or the upgrade that mends that pod. |
| A `preStop` that waits for the others | The pod has left the Service by then. |
| `OnDelete`, and a job that evicts pods within the disruption budget | It would work, but takes a client of Kubernetes in the image, and rights that the chart now does without. Not built. |

**Test.** `go test ./e2e/open -timeout 0 -bugs spec-rollback-stops-second-node` is expected to fail.
