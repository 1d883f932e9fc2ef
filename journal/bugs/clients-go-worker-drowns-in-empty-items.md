# A slow worker fell ever further behind a quiet query

**Found by** a tester of the clients (a model).

**How it showed.** A Go loop that rested 15 s after each item got its only transaction 2 minutes late, behind ten items with no changes.

**Cause.** The 10 idle seconds counted from before the wait for the loop, so each buffered progress record gave another item. The TypeScript worker had the same fault more slowly: it queued one such item for each 10 s.

**Fix.** Go counts from the handover. TypeScript replaces an empty item that is last in the queue.

**Cost.** None.

**Test.** `TestProgressThatWaitedForASlowLoopGivesNoMoreItems`, and "a slow loop finds at most one item…" in `clients/js/test/worker.test.ts`.
