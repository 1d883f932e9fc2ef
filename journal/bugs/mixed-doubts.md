# A node of an earlier commit misread a newer reader's doubts

**Found by** a tester (a model) of the fixes. No release had it.

**How it showed.** A node of acd9f13 followed a later reader, and sent wrong rows around `CREATE OPERATOR`.

**Cause.** Doubts had come to name an operator by its types, which that node does not look for. No version had been raised.

**Fix.** The peer protocol and the lease are at version 3, so such nodes refuse each other.

**Cost.** A cluster of acd9f13 is upgraded as one of 5b3f869 is: all nodes stop, and the tables are copied again.

**Test.** The case "another version" in `peer`'s `network_test.go` now offers version 2.
