# In Go, a dead spare link kept the client from its node

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** The network forgot its connections, and one of two nodes was lost. The client was live again after 48 s.

**Cause.** The silent spare counted as an attempt for 45 s, and a node with an attempt under way comes last.

**Fix.** A spare that is taken has 1.4 s, or four times what it took to open. Kotlin has no spare. An ordinary attempt keeps its long limit, since it may be in a busy node's queue.

**Test.** `TestASpareThatTheNetworkHasForgottenDoesNotBarItsNode`.
