# Turning on autoscaling left one node

**Found by** a tester of the operator's tools (a model).

**How it showed.** A release of six nodes went to `replicas: 1` until the autoscaler next acted.

**Cause.** The chart left the field out under autoscaling, so it went back to its default.

**Fix.** It gives the number that the set has now, and at least the autoscaler's minimum.

**Cost.** A pipeline that applies the output of `helm template` gets the minimum, and should ignore that field as is usual under an autoscaler.

**Test.** `TestNewZonesOrAutoscalingKeepTheNodesThatRun`.
