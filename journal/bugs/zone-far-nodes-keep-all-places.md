# Far nodes without a route kept all places at the database

**How it showed.** A tester (a model) of partitions found it. Two far nodes lost their route to the database. A minute or two later, no node could start.

**Cause.** A visit to measure the distance was put off only if it succeeded, so those nodes called without a break, and filled the three places with the standby.

**Fix.** It is put off as it begins, and is made only if it leaves a place free.

**Test.** `TestFarNodesWithoutTheDatabaseLeaveRoomForOthers`.
