# A merged span started after changes that no position had covered

**How it showed.** `TestWideCommitsAmidFaults` failed once in CI with "a step is missing" for a client with `merge`. With `merge` on every client and half of the commits undone, it failed 3 runs of 4. The audit found it. No client held a wrong row at a position that it was told.

**Cause.** A session's span ended whenever a step was queued. If the held changes had cancelled out and the step had nothing else to show, as at a token's refresh or with a first result for a query that was already closed, the gateway dropped the step. The client learnt no position, and the next span started after the two commits. So it claimed that nothing had changed before.

**Fix.** A span that ends outside a flush is followed by the position at once (`session.send`).

**Cost.** One more write to a merging connection when a step of another kind ends its span.

**Test.** `TestChangesThatCancelOutAreCoveredByAPosition`. The harsher form of the fault test passed 5 runs of 5.
