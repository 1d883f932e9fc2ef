# Rows that were read from the disk stayed in memory

**Found** by a tester of large tables. With no writes, the heap grew by 118 MiB in 100 s under a budget of 64.

**Cause.** An evicted row is freed only after a save, which moderate reads never asked for.

**Fix.** A save is due once evicted rows take a 16th of the budget. They count in `fanlight_tables_memory_bytes`.

**Cost.** Some saves that write only the record.

**Test.** `TestRowsThatReadsBringInAreFreedWithoutWrites`.
