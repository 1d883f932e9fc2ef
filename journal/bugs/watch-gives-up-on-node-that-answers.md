# `fanlight watch` gave up on a node that had answered

**Found by** a run on overloaded nodes, once.

**How it showed.** The client left a node before that had served it, and `watch` ended with `08001`.

**Cause.** `watch` gives up after 5 s if no node has ever answered, since its URLs are then probably wrong. But it counted only a position or an error as an answer, and not a pong.

**Fix.** `EventDisconnected` says whether the node had sent any record. The TypeScript and Kotlin clients never give up for this.

**Weighed.** To pass over `ErrMoved` would have missed a stale client's move, and a node that answers a ping and then falls silent.

**Cost.** None.

**Test.** `TestANodeThatAnswersAndNeverServesIsAwaited`.
