# A partition's NOT NULL was trusted too early

**Found** by a tester. Earlier pages of its parent skipped rows.

**Cause.** The catalog came before the commits that filled in the column, and the parent's readers were not in doubt.

**Fix.** A partition's column is described as `NOT NULL` only if its root's is. On version 15 it may stay nullable until the partition is next described, which is safe.

**Test.** `TestAPartitionsColumnHasNoNullsOnlyIfItsParentsHasNone`.

**What failed.** To have the store trust only keys made plain tables' reads examine more rows, and failed `TestReadsExamineLittle`.
