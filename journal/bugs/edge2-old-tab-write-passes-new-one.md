# An old tab's write passed an earlier one of a new tab

**Found by** a tester (a model) of [the outbox's format 2](field-idle-frozen-tab-hangs-write.md). It is in no release.

**How it showed.** The new tab wrote "started", and then a tab of d8a877a4 wrote "done". They committed the other way round.

**Cause.** The old tab cannot read format 2, and counts from 1. New orders come from the clock.

**Fix.** Writes of format 1 keep their order among themselves, and go among the others by when they were made.

**What is left.** An old tab that stays open sends its own writes without waiting for those that it cannot read.

**Cost.** None.

**Test.** "what a tab of that release writes later…" in `clients/js/test/outbox-store.test.ts`.
