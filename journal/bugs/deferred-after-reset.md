# A subscription ignored every migration after a resume that was reset

**Found by** a tester (a model) of the core, by reading and then on running nodes. It came with this round's sparing of outgrown queries, and is in no release.

**How it showed.** A query had outgrown a limit at the position where its client resumed, and the resume ended in the reset `claims` or `mismatch`. The query got a new result.
From then on it kept its plan through every change of a policy or grant, and delivered forbidden rows with no mark, for as long as the connection lasted.
Any user could bring that about, by naming a position at which a result was too large and sending a wrong hash.

**Cause.** A replay leaves such a query out and marks it as deferred, and migrations skip what is deferred. Only the end of the replay cleared the mark, and a reset has no replay.

**Fix.** Whatever resets a whole connection clears the marks. It costs nothing.

**Test.** `TestAQueryThatHadOutgrownAResetResumeFollowsMigrations` in `internal/live/engine`.
