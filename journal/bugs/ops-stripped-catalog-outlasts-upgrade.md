# A stripped catalog outlasts the upgrade

**Found by** a tester of the operator's tools. The last node of 0.3.0 was away for 35 s, came back, and made a checkpoint. Long after its upgrade it still sent a row that a policy hides.

**Cause.** The reader logged a whole catalog once, when it first missed all earlier nodes, and that was while this one was away.

**Fix and test.** They are those of [the same bug with `--accept math`](admin-upgrade-ignores-accepted-math.md).
