# An edited built-in stops the reader, and `status` does not say why

**Found by** the author of [the check of built-ins](postgres-18.md).

**Cause.** The nodes' own SQL needs the function. Results rightly go stale, but only the reader's log had the error.

**Fix.** `status` quotes any refusal that has kept ending copies or streams for 3 s. It costs nothing. The reader still cannot work until the function is put back.

**Test.** `TestARefusalThatKeepsEndingStreamsIsNamed`.
