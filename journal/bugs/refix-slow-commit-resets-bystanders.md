# A harmless migration with a slow COMMIT reset bystanders

**Found** by a tester of the fixes. Deferred foreign keys made a `COMMIT` take over 0.5 s, and a new role in it reset everyone. A long script did so in 2 of 8 runs.

**Cause.** The second fix of [write-passes-ending-policy](fence-write-passes-ending-policy.md) doubted any migration that ran a `COMMIT`, or that one sample showed without a snapshot. We had taken slow deferred triggers for rare.

**Fix.** Only the lack of a snapshot counts, which deferred triggers have. It must show in every sample for 0.5 s.

**Test.** `TestAMigrationThatRunsItsDeferredTriggersDoubtsNobody`. The long script has none.
