# The periodic comparison reset everyone for a temporary table

**Found** by a tester of the fixes, who waited the ten minutes. A temporary table with a range column did it, and so did a view whose sequence had moved or whose search configuration had a new name.

**Cause.** The description of settings reads temporary objects, which have no version. The other two were true misses: a view prints those names in its constants, and was not described again.

**Fix.** A difference in the settings, the styled types or the word lists is doubted only by name. Every search configuration and dictionary has a version, and any change to one of those or to a sequence has its users described again.

**Test.** `TestAnAuditAfterEverydayChangesDisturbsNoBystander`.
