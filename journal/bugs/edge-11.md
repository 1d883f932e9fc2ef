# edge-11: an old first result was called live in TypeScript

**How it showed.** A first result that took 5 s to arrive resolved `ready()` as `live`. If the first listener called `disconnect()`, the result stayed `live` for ever.

**Cause.** `Freshness.isStale` took "never confirmed" for live, and the session judged freshness only after all records of a message.

**Fix.** Unproved is stale, and the session judges before each step and progress record, which also starts the timer. See flaky-1 for the node's part.

**Cost.** Two readings of the clock for each record.

**Test.** `clients/js/test/freshness.test.ts`.
