# Many waits at once froze both clients

**Found by** a tester (a model) of receipts, before their release.

**How it showed.** An outbox waited for all its receipts together. Results turned stale meanwhile.

| waits, in single runs on three cores of a busy machine | before | after |
|---|--:|--:|
| 2,000 in TypeScript | 2.6 s | 0.3 s |
| 2,000 in Go | 6.4 s | 1.5 s |
| 10,000 in TypeScript | not done after 3 minutes | 65 s, and live throughout |

What is left is the node's limit of 500 requests a second, since a wait takes about three.

**Cause.** Each wait brings a finding or two and a progress record, and each of those had the client look at all waits.

**Fix.** A record pays for looking at 16. With more waits than that, the client looks at all once enough records have come, or after 10 ms.

**The option that lost.** A finding could settle only its own wait. That leaves the progress records, which made 2,000 waits for positions take a second too.

**Cost.** With over 16 waits open, one can end 10 ms later.

**Test.** "the work for many waits at once grows only with their number" in `clients/js/test/receipts.test.ts`, and `TestManyWaitsAreNotAllJudgedForEachRecord`.
