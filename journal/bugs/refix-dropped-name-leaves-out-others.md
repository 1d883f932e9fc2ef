# A drop under a pattern leaves the next unrelated table out

**Found by** a tester of [the fix of known-7](known-7.md), with a nightly rotation of partitions.

**Cause.** A vanished name was excused only until the next census, and its dead rows last longer. Indexes and views were in no census. I had guessed that the two would seldom meet.

**Fix.** Names under a `*` no longer count. Nor are partitions, tables in a known one's place, and tables whose key bears their name suspected.

**Cost.** That part of known-7 is open again.

**Test.** `TestALeftOutNameWhoseTracesAreErasedIsNoticed`.
