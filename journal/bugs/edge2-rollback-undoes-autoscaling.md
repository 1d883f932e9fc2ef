# After a fix, a rollback undid the autoscaler's work

**Found by** a tester of the fixes (a model).

**How it showed.** A set was scaled from 3 to 12, upgraded and rolled back, and then had 3 pods. Under Helm 4 the rollback failed with a conflict.

**Cause.** [The fix for turning autoscaling on](admin-autoscaling-stops-most-nodes.md) wrote the present number into every release, and a rollback looks nothing up.

**Fix.** A set that began under an autoscaler gets no number, as before. Leaving it out once an autoscaler exists was weighed, but that only moves the fall to one node to the next upgrade. An annotation therefore marks the sets that have had a number.

**What is left.** Those sets still meet it, which is listed with [the other trouble of rollbacks](spec-rollback-stops-second-node.md). Before, they fell to one node.

**Test.** `TestTheChartTakesValuesAsTheyAreMeantOrRefusesThem`.
