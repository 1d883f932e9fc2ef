# A function that was replaced during the first copy kept its old body

**Found** by a tester. A new subscriber got a hidden row.

**Cause.** As in [stale-function-body](fence-stale-function-body.md). The slot's snapshot also sees commits that still wait for a standby.

**Fix.** The copy waits until those are visible and have ended, and describes only then.

**Test.** Only the tester's script shows the order of the two steps. The second wait has the test of the other bug.
