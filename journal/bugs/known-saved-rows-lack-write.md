# After a crash, saved rows lacked a write that had left the outbox

**Found by** a model that read the manual against the promises.

**Cause.** Rows are saved at most once a second, and a write was removed at its receipt.

**Fix.** [A confirmed write stays a while](known-outbox-after-failover.md), with the position at which results had it. Its patches show over rows from before that.

**Weighed.** Saving the rows before each removal would cost a whole snapshot for each write, and another tab could still replace it.

**Cost.** None of its own.

**Test.** "a confirmed write shows over saved rows that lack it…" in `clients/js/test/outbox-store.test.ts`.
