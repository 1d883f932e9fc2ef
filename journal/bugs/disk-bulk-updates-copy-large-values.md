# Thirty updates of 40 MiB took 800

**Found** by a tester of large tables. Each changed one small column of 160 large rows.

**Cause.** [The engine's log](disk-wide-commits-copy-large-values.md) left its newest eight segments unpacked, whatever their size.

**Fix.** Those may have 64 MiB of large rows.

**Cost.** Readers unpack such commits sooner. The peak now rises by 313 MiB.

**Test.** `TestLargeValuesAreSharedInCommitsOfAnyKind`.
