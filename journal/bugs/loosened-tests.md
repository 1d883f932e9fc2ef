# Tests that had been loosened

**Found by** a review of the history, by models. None hid a new bug.

| test | had become | now |
|---|---|---|
| `TestAMigrationThatUndoesItselfResetsNobodyOnABusyServer` | One pass in five tries, which once hid a failure rate of a third | 17 of 20. A witness that is 10 ms late is not waited for, so all 20 would fail by chance. None of 200 were doubted on crowded cores, and 7 of 100 with pauses of up to 80 ms in the witness. |
| `TestItIsNeverWrongAndKnowsAllThatIsRecent` | 12 seeds | 50 again |
| `TestADeniedBodyFailsNoViewOrTableThatIsDropped` | No comparison of two queries before PostgreSQL 17 | Compared, as an expected failure of [known-27](known-27.md) |
| `TestAStandbyTakesOverOnTheSessionThatItHasPrepared` | No idle time | The standby stands by for 3 s first. |
| `e2e/host/columns_test.go` | Deleted by a commit of journal entries | Back. The column leaves the disks by `--leave-out`, since one that loses its last reader now stays for ten minutes. |
| `waited-joins.sql` | 13 cases fewer | Unchanged. [known-41](known-41.md) has an expected failure. |

**Left as they are.** `TestSecurityPage` repeats the manual's `revoke`, because that rightly fails whenever a node is out of touch, and no wait before it can rule that out.
The 18 long tests of windows and plans stay outside the race detector, since they run on one goroutine. The bundle's limit and `unmet.txt` are work on size and speed.
