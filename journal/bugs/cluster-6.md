# A node outran its own history, and reset clients that never left

**How it showed.** After the log was held up for longer than `--history`, or under overload that outlasted it (stress-10), connected clients got the reset `expired`.

**Cause.** The log in memory dropped commits by the primary's time alone. A backlog of minutes is applied within a second, so a reader that was a moment behind fell out.

**Fix** (`engine/retention.go`). The log also keeps what arrived within `--history` on the node's clock, and all after the least position of a shard or runner with clients.
A resume expires only by both clocks. The extra commits are bounded by a quarter of `--max-windows-mib`, not counting the largest segment, since one huge commit had to fit anyway.
Pacing the log by its slowest reader would let one user stall all the others, and the slot.

**Cost.** Up to that much more memory, with the old row versions that go with it. Past the bound a connected client is still reset, and the node logs it.

**Tests.** `TestAConnectedClientKeepsEveryStepBeyondTheHistory`, `TestAResumeOutlastsACatchUpOfMoreThanTheHistory`, `TestTheLogKeepsWhatIsWantedWithinItsSpareBytes`.
