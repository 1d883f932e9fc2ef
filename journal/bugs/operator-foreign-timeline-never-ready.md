# A node with another cluster's directory ignores its peers' word on the primary

**Found by** a tester of the operator's tools. With a listed standby down, the node was not ready after 40 s.

**Cause.** It gave up the foreign record but kept its epoch, so its peers' record looked older.

**Fix.** A node with no record takes a peer's, as one with an empty disk does. It costs nothing.

**Test.** `TestARecordOfAnUnlistedHostIsNotUsed`.
