# A merging client got the step of another position

**Found** by a tester of the engine. After some of a user's connections refreshed their tokens, 32 of 64 held wrong rows as live.

**Cause.** A snapshot remembered its last diff in three plain fields. A session that moves takes its snapshots along, so two scopes diffed one at once, and one's target ended up beside the other's edits.

**Fix.** What crosses between scopes never changes: each memo is one immutable `comparison` behind an atomic pointer.

**Cost.** One allocation for a diff.

**Test.** `TestScopesAtDifferentPositionsUseOneSnapshotAtOnce`, `TestConnectionsThatPartEachGetTheirOwnStep`.

**Replaced.** The first fix copied snapshots at a move. Any new way to move would have had to remember that.
