# Turning on autoscaling left one node

**Found by** a tester of the operator's tools (a model).

**How it showed.** A release of six nodes went to `replicas: 1` until the autoscaler next acted.

**Cause.** The chart left the field out under autoscaling, so it went back to its default.

**Fix.** A set that has once been given a number goes on getting the one that it has now. One that began under an autoscaler gets none.
The first fix gave every set its number, and [a rollback then put an old one back](edge2-rollback-undoes-autoscaling.md).

**Cost.** `helm template` cannot look at the running set, so a pipeline that applies its output still meets the bug.

**Test.** `TestNewZonesOrAutoscalingKeepTheNodesThatRun`.
