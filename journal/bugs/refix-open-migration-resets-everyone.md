# An open migration reset everyone

**Found** by a tester. Any DDL and then a long index build in one transaction left other tables' readers stale, and reset them.

**Cause.** The fix of [write-passes-ending-policy](fence-write-passes-ending-policy.md) doubted each migration that it could not show to be open. We guessed wrongly that a long statement would soon be seen waiting for a file.

**Fix.** It doubts only one that may be waiting for a standby. Others hold commits once, for 0.5 s. Beside a synchronous standby, a prepared migration or one in a session that the setup's login may not see still resets.

**Test.** `TestAnOpenMigrationThatIsNotInTheLogDoubtsNobody`. [The physical log](fence-write-passes-ending-policy.md#the-fix-that-closed-it) has since replaced this fix.
