# A vouched cell outlived its parent

**Found by** a tester of live windows (a model), on real nodes.

**How it showed.** A task was made private. From then on, the user's own expression still ran on each new note of that task. A step took over 0.9 s if the hidden amount passed a guess, and under 6 ms if not.
No row or error was sent. [A limit told the same](share-voucher-limit-tells-value.md) with no clock.

**Cause.** A [vouched](../vouchers.md) cell has the policy `true OR …`, so it may be refreshed only by a reader that still has the parent's row. When a tracer closed a cell, it linked the cells which that one shared with others
to `common`. That has no row, and refreshed them first at each commit, until the scan was read again.

**Fix.** The planner marks a subplan whose arguments may come from a voucher, and such a cell never joins `common`. The trace itself reads it, and never refreshes it: a change wakes the trace, whose cell is computed from the top, parent first.

| option | verdict |
|---|---|
| Take vouchers out | Safe, but a page of 15 conversations keeps 105 cells in place of 58. |
| Trust the voucher only in the first read, and run the policy for later changes | A scan judges old rows by the cells as they were, and a cell that is made late has no past. |
| Never close a cell that reads a vouched one | A filter would keep kilobytes for each row that it rejects. |
| Read the whole scan again when a common vouched cell is dirty | Each write to a child would cost a full read. |
| **The trace reads it** | It costs 192 bytes for such a trace. |

A subplan that takes no column of a secured scan has its vouchers inside, and stays unmarked. Otherwise every trace of a policy would link the user's list of memberships.

**Tests.** `TestAVouchedCellIsNotRefreshedOnceItsParentIsHidden` and `TestShortcutsOfPoliciesCrossed`. Both note each row that a function of the user's is called on, and require that it was visible before or after the commit.
The generator found nothing in 100 seeds until its writes hid a task and added a note to it. It then failed in 12 of 60.
