# A narrow table's fifth automatic index was refused

**Found** by a tester of the fixes, before any release. The join that needed it got `54000`.

**Cause.** [The budget on disk](disk-queries-multiply-disk.md) went by the size of the rows, which a few keys of one integer reach.

**Fix.** Only what a key has beyond 64 bytes counts. A refusal drops idle indexes, and holds for a minute.

**Cost.** Twelve short indexes can take several times a narrow table.

**Test.** `TestIndexesWithShortKeysNeedNoRoomOfThatBudget`.
