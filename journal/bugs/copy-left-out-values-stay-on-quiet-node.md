# A left-out column's values stay on a quiet node

**Found by** a tester of the copies. With `--history 3s` and no writes, the values were in the checkpoint after 40 s.

**Cause.** The store scrubs once no reader can need the past. The engine's log drops only sealed segments, and sealed a slow one after 45 s, whatever the history.

**Fix.** A segment is sealed after three quarters of the history, between 1 s and 45 s. The default history keeps its 45 s.

**Cost.** A quiet node with a short history has more and smaller segments.

**Test.** `TestALogOfRareCommitsKeepsUnderTwiceAShortHistory`.
