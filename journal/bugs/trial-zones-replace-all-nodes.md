# Giving zones to a release replaced all its nodes at once

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** One `helm upgrade` deleted the StatefulSet and made three empty ones.

**Cause.** Each set is named after its zone.

**Fix.** The chart looks up the sets that run, and refuses values that would delete more than one node with its set. The zone `""` keeps the set that has none, at its present size, so the operator can empty it a node at a time.
A first try gave that set the zones' size, which took five of six nodes away. It also keeps its rolling updates, since the API server refused the change to `OnDelete`.

**Cost.** `helm template` cannot look, so a pipeline that applies its output has no such guard.

**Test.** `TestNewZonesOrAutoscalingKeepTheNodesThatRun`.
