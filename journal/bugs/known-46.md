# A row of many MiB took many times that in a save or a merge

**Found** by a reading of [the journal](../image-as-checkpoint.md): rows of 32 MiB raised the peak by 420 MiB in a save, and by 590 in a merge.

**Cause.** A value lay in one of Pebble's blocks, which is built, compressed and read whole, in buffers that grow by doubling.

**Fix.** The image cuts a value of over 256 KiB into pieces, in a section of their own. A write walks that section beside its keys, and so knows which pieces to delete.

**Cost.** One more iterator for each write, which ends at once in an image without large values. A read still holds the whole value once. It is part of format 4. Values that format 3 stored stay whole until they are written again.

**Wrong guess.** We first thought that each delete would have to clear pieces blindly.

**Test.** `TestWritingALargeValueTakesLittleMemory`, `TestLargeValuesComeBackWholeAndLeaveNoPieces`, `TestAClearedLargeValueLeavesTheDisk`.
