# A transaction ID that was used again hid a migration

**Found** by a tester. Row security that was enabled after a failover went unnoticed.

**Cause.** A look reads ahead of the stream. The stamp had the version of a lost change, whose ID the new primary gave out again.

**Fix.** A stamp lists what it has from beyond the stream. On another server `Stamp.On` takes that out, and everything is described again. That costs a whole description at each restart: 2.8 s for 5,000 tables on a busy machine, by `BenchmarkRound`.

**Test.** `TestAVersionFromALostLogProvesNothing`.
