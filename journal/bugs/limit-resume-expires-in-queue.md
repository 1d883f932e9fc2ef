# Resumes that came in time expired in the node's queue

**Found by** a tester (a model), on real nodes.

**How it showed.** 1,400 users came back after 54 s, and their resumes queued for 22 s. Half of them were reset as `expired`.

**Cause.** A position was judged, and kept in the log, only when its resume got a core.

**Fix.** It is judged on arrival, and the log is kept for it as for a connected client. Clients at the gate have named no position yet, so the history's clock stands still from when the gate gives way to resumes until its queue is empty. They gain at most the history's length again. It also stands still [while any node is out of files](../grants.md#the-design).

**Cost.** In a storm the log is kept longer, within its existing bound in bytes.

**Test.** `TestTheNodesOwnQueuesCostAResumeNoStep`.
