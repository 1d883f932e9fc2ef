# Printing one user's results made others late

**How it showed.** One user asked on 100 connections for 600,000 floats near 1e300, which are slow to print. On two cores another user was 3.9 s behind, and marked stale three times.
Found by the model that fixed [the same fault in input](gate-compressed-requests-stall-node.md), while looking for it elsewhere.

**Cause.** A large step is printed by a goroutine of its connection, outside any turn. By reading, a resume also hashed a whole result without a pause, and a step could hold a thousand errors that each quoted 16 MiB.

**Fix.** Past 2 ms, printing takes one of its own `places`, and gives it up every 2 ms and before it waits for the client. The other user was then 0.2 s behind. A hash pauses every 4 KiB, and an error's message is cut when it is made.

**Cost.** One user's large results are printed on one core, as are those of all visitors together. The costly user got 38 MiB in 15 s, against 58. Each figure is one run.

**Test.** `TestACostlyResultIsPrintedInItsUsersTurn`, `TestHashingALargeResultLetsOthersWork`, `TestAnErrorKeepsLittleOfAHugeValue`.
