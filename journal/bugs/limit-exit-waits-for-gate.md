# A stopping node waited a minute for its queue of handshakes

**Found by** a tester (a model), on real nodes.

**How it showed.** A node with 670 resumes and 2,500 `POST /query` waiting exited 65 s after SIGTERM.

**Cause.** The load is no longer measured during a drain, so the gate went on passing one handshake in 25 ms. The drain waited for each, although its socket was closed.

**Fix.** When the drain closes the remaining sockets, it fails all who wait at the gate. The whole exit has a bound too: 15 s after the drain time the node logs its stacks, and after 50 s it exits with status 1. No test reaches that bound.

**Test.** `TestADrainDoesNotWaitForTheQueueAtTheGate`.
