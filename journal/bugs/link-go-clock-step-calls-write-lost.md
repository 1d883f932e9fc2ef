# In Go, a step of the wall clock called a committed write lost

**Found by** a tester of the clients (a model).

**How it showed.** The clock was put forward 5 s during `WaitForWrite`, while the node was behind. The wait gave `ErrLostWrite`, and the write then showed.

**Cause.** Ages are the larger of two clocks' readings. That is safe for a proof, but made the call seem older than a proof from before it.

**Fix.** The proof must follow the call by the monotonic clock too. Kotlin counts such a step as sleep, and now moves a call's time along with it. No test steps a JVM's clock. There is no cost.

**Test.** `TestAStepOfTheWallClockMakesNoProofFollowALaterCall`.
