# A stalled reader of its output stopped a node

**Found by** a tester (a model), on real nodes.

**How it showed.** With `--audit-log -` and one stream for output and errors, the stream's reader stalled. When a peer joined, the node stopped being ready.

**Cause.** The node's own log was written synchronously, also under locks. The audit log had filled the pipe.

**Fix.** The audit log's queue became the package `linequeue`, and the node's log has one too. A line is still on its way out before the call returns, so that a crash does not lose it. But the call waits at most 50 ms, and not at all once a write hangs.

**Cost.** Past 4 MiB, lines are lost and counted.

**Test.** `TestAWriterWaitsOnlyForAReaderThatKeepsUp`, `TestANodeOutlivesTheReaderOfItsOutput`.
