# A row of many MiB takes many times that in a save or a merge

**Open.** Found by a reading of [the journal](image-as-checkpoint.md): rows of 32 MiB raised the peak by 420 MiB in a save, and by 590 in a merge.

**Cause.** A value lies in one of Pebble's blocks, which is built, compressed and read whole, in buffers that grow by doubling.

**No fix was built.** Cutting large values into pieces under keys of their own would bound the blocks. But each delete or replacement must then clear the pieces without knowing whether there are any, and that is another format.

**Test.** `TestWritingALargeValueTakesLittleMemory` is expected to fail.
