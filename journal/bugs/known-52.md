# A damaged image counted as a copy until it was read

**Found** by a reading of the journal. 

**Cause.** Nothing read the rows of large tables that no query wanted.

**Fix.** A node checks every block a minute after its start and then daily, as it does for a peer, and replaces a damaged copy.

**Cost.** Two reads of the image a day, at up to 32 MiB a second.

**Test.** `TestDamageIsFoundThoughNothingReadsTheRows`, `TestAReplicaIsVerifiedAndErasedDaily`.
