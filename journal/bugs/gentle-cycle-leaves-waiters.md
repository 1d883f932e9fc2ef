# A gentle cycle left two kinds of waiter waiting

**Found by** a model that read [the changed collector](../marking-in-turns.md) against Go's runtime. Only the packages' build had it, and no release.

**How it showed.** A small program that granted no more turns deadlocked. A node that was made to start a gentle cycle each second waited for a weak pointer in 14 of 23 cycles, for up to 45 ms,
and starved ones for up to 1.2 s. Those had an assist parked in 3 of 238 cycles. No node was seen to hang.

**Cause.** A gentle cycle has no workers, so whoever waits for it must hurry it. Only those who wait in `runtime.GC` or the like did. There are two more:

- Go blocks `weak.Pointer.Value` and `unique.Make` from a cycle's first attempt to end until it does. Routes and large commits use those, and a large commit gets no turns.
- An assist that finds no work waits for a worker's credit. The goroutine that grants the turns allocates, so it could be that assist, and then nobody counted the 30 s either.

**Fix.** Both hurry the cycle as they park. With that, the longest wait in 24 cycles of the same node, taken by turns with the others, was 8 ms. Go's own cycles had 18 ms.

**Cost.** A cycle's last milliseconds are often ordinary. Marking lasted 638 ms on average, against 636.

**Test.** `lab/build`'s `TestWhoeverWaitsForAGentleCycleNeedsNoTurns`. Without the fix, weak pointers failed it in every run that got that far, and assists in 2 of 5 on four cores.
