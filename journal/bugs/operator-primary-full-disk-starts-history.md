# A primary that is short of disk for seconds starts a new history

**Found by** a tester of the operator's tools. The sender failed with `53100`, and after 4 s the nodes dropped a good slot.

**Cause.** Any three failures at one place counted as hopeless.

**Fix.** A lack of resources, a lock and an interruption no longer count.

**Cost.** If the room never comes, results stay stale until it does or the slot passes its cap.

**Test.** `TestASenderThatLacksDiskOrMemoryStartsNoHistory`.
It has `53200` too.
