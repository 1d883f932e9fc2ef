# In a Go program with thousands of clients, `stale` came late

**Found by** a tester (a model) at the brief's sizes.

**How it showed.** 5,000 clients on one core got a bulk update. `EventStale` came up to 3.7 s after the commit.

**Cause.** The pulse woke each client in time. It then waited in Go's queue behind thousands that were decoding, each of which first had to help the collector.

**Fix.** A client with a batch of 1 KiB or more passes a turnstile before it allocates anything for it. Each makes only the next one runnable, and the line stands still every 10 ms until all other goroutines have run. One that waits in line can be woken to mark.

**Tried,** with the crowd on one core and the node on two others, over 25,000 steps:

| design | latest mark in each run | steps past 2.1 s |
|---|---|---|
| before | 3.57 s | 4,803 |
| as many turns to decode as there are cores | 3.81 s | 3,014 |
| the same, and a holder yields every 20 ms | 1.97, 3.37, 2.38 s | 0, 67, 230 |
| the turnstile | 1.74, 1.86, 1.78 s | 0 |

The first formed no line, since on one core each client runs to its end. The second let clients allocate their buffer and a timer before they waited, and did not yield once a line had formed. Which of those two mattered was not measured.

**Cost.** A channel operation for each large batch. Where other goroutines saturate the cores, large batches get a smaller share of them than before.

**Also.** The recorder once saw a result 2.47 s old with no mark, on saturated cores (known-unmarked-stale, seed 910272). It uses this client, so this may have been the cause. That was not shown, and no client can mark while its process gets no core.

**Test.** `TestAClientThatWaitsInLineWithALargeBatchIsMarked`. The crowd itself takes 40 s and cores of its own, and is not in the suite.
