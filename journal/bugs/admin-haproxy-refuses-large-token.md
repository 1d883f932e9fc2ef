# HAProxy's file refused a large token

**Found by** a tester of the operator's tools (a model).

**How it showed.** A token of 21 KiB got 400 from the proxy, though a node takes 32.

**Cause and fix.** The file kept HAProxy's buffer of 16 KiB, and now sets 64. The test of large requests ran for nginx only.

**Cost.** HAProxy takes that much for each buffer that is in use.

**Test.** `TestEachBalancerPassesTheLargestTokenAndParameters`.
