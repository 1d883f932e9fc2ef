# A write passed a migration that was logged and had not ended

**Found** by a tester. `ALTER POLICY` waited for a standby, and a later write was delivered under the old policy.

**Cause.** Such a migration is not in the stream, and stirs no probe.

**Fix.** A commit waits for each transaction that was running when it was logged, until that has ended, is seen to be idle or at work, or has no uncommitted row in the catalogs. After 0.5 s it passes, with a doubt of what those rows bear on if the transaction may be waiting for a standby. Every tick now lists the locks. The cost in latency was not measured.

**Test.** `TestAWriteAfterAMigrationThatIsOnlyLoggedPassesInDoubt`.

**Second fix.** It is doubted too if, for another 0.5 s, its session is always seen active without a snapshot, or a `COMMIT PREPARED` runs. Going by the word `COMMIT` [reset bystanders](refix-slow-commit-resets-bystanders.md).
`TestAWriteAfterAMigrationThatIsHeldUpInItsCommitPassesInDoubt` hid a standby's wait from the fence, and its last case was expected to fail.

**What was still open.** Under `REPEATABLE READ`, or without a separate `COMMIT`, a process that is held up just after its commit record may still have a snapshot, and then looks like a long statement. So does any that the setup's login may not see. It is missed after 0.5 s, or after 10 ms if the migration has already held commits that long. An uncommitted deletion whose `xmax` is a multixact is not seen either.

**What failed.** The first fix doubted in that case too, which was sound, and [reset bystanders of everyday migrations](refix-open-migration-resets-everyone.md). By our reading, `pg_xact_status` and `backend_xmin` cannot tell the two apart. The physical log could, which was not tried.

**A third look,** by reasoning alone, built nothing. Take a process that is stopped just before its commit record, and one that is stopped just after it. They have the same locks, snapshot, status and rows, so only the log differs.
The first must not be waited for, since it looks like any long statement. The second must.

| way to the log | why not |
|---|---|
| `pgoutput` | Since version 15 it leaves out a transaction without published rows. |
| a second slot with `test_decoding` | The plugin need not be installed, and the server would decode everything twice. |
| `pg_walinspect` | It is an extension that takes a superuser. |
| a physical stream | It takes its own line in `pg_hba.conf`, and sends the whole server's log. |
| `total_txns` in `pg_stat_replication_slots` | It has neither IDs nor positions. |

What is left is to mark the dependent results stale while such a migration runs, and to send their steps afterwards if it had not committed. A doubt cannot be taken back today, so that needs a new kind of entry.

## The fix that closed it

**The table's fourth row was wrong twice.** A connection with `replication=database` may ask for the physical log too, as our own search for a shutdown's checkpoint already did.
And it need not send the whole log, only the stretch since the transaction was last known not to have committed.

So a suspect that has uncommitted rows in the catalogs, and has held a commit for 0.5 s, is now looked up there (`source/physical`). Without a commit record it is excused up to the held commits.
With one it is doubted, whatever holds it up. Both guesses from `pg_stat_activity`, and their two definer's functions, are gone. If the log cannot be read within 3 s, it is doubted as well.
A new reader starts the search at its head if that has no doubt. Otherwise it cannot know where to start, and doubts.

**The multixact** was a real leak too: `FOR SHARE` on a row of `pg_proc`, a savepoint and `DROP FUNCTION` passed with no doubt. While a suspect has a lock that DDL takes, each row whose `xmax` could be a multixact's number now counts.

**Cost.** While a migration's statement shows no sign of work, every commit waits up to 0.5 s and the search, where it waited 10 ms after the first time. Each search takes two logins, the cluster's second
replication seat, and [up to 17 MiB](refix-backfill-makes-everyone-stale.md) of the whole server's log. Ordinary transactions, however slow, are still excused by the catalogs after 10 ms.
Where the search fails, [the reset of bystanders is back](withheld-log-resets.md). We could not try any managed service, and some may refuse the physical log.

**Wrong guesses.** To find a prepared transaction's ID anywhere in its commit record gave false matches for small IDs. And roles, whose `xmin` stood in for their `xmax`, all looked like multixacts.
The stream's paced socket gave the search only 20 MB/s, so a migration that logged as much made everyone stale. It has a plain one now.

**Tests.** `TestAWriteAfterAMigrationThatIsHeldUpInItsCommitPassesInDoubt` is the case that was expected to fail. `TestJustTheCommitsInAStretchOfTheLogAreFound`, `TestAnOpenMigrationIsLookedUpInThePhysicalLog`,
and the case `gone` in the first test above.
