# A write to a new primary could be reported as lost

**Found by** a tester (a model) of the fixes, as a lead. It is in no release.

**How it showed.** In a test, `waitFor` gave `08007` at the first step of a new history, which then reached the position.

**Cause.** The TypeScript client took the old history's heartbeat as proof.

**Fix.** It waits for one of the new history, as Go's does.

**Cost.** None.

**Test.** "a write is not lost only because…" in `clients/js/test/origin.test.ts`.
