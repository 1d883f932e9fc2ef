# Nodes make their trigger during a restore, which then fails

**Found by** a tester of the operator's tools, with a restore under another `application_name`, and with a dump without publications.

**Cause.** While rows loaded for 2 s, nodes took the restore for one without privileges. Since [known-25](known-25.md), mending those also made the missing trigger `guard`.

**Fix.** Nodes make it only in the place of a false one that they have dropped. It costs nothing, since they have just revoked what it guards against.

**Test.** `TestANodeLeavesTheGuardToARestore`.
