# In Kotlin, each link that a node closed left a thread

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** 37 threads in 50 s with an expired token.

**Cause and fix.** OkHttp keeps its writer until the close is answered, and `cancel()` does nothing once its reader has ended. The link now answers. There is no cost.

**Test.** `TestALinkThatANodeClosesLeavesNoThread`.
