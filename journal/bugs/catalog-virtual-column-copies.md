# A new virtual column had its table copied

**Found** by a tester. Amid writes, a reader of other columns got the reset `copy`.

**Cause.** A column that the log leaves out and a dropped one both have the type 0 in a stamp. So the decoder took it for one that came and went, and could not place the rows' fields.

**Fix.** It skips a new column of that type unless the table has it as dropped. No column that was sent can become a generated one.

**Test.** `TestANewVirtualColumnNeedsNoCopy`.
