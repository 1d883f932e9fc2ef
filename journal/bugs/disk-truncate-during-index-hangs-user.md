# A TRUNCATE during an index's build hung a user's queries

**Found** by a tester of large tables. None was answered in 40 s, also on other tables.

**Cause.** The build added its index after the table had gone, and a read waited for it to be filed. Nothing files those.

**Fix.** A table knows that it is gone, and each index that it gets is settled at once. A wait for an index also ends when its client has left.

**Cost.** None.

**Test.** `TestAReadDoesNotWaitForTheIndexOfATableThatIsGone`, `TestNeitherAGuestNorAbandonedWorkWaitsForAnIndex`.
