# A test could not read the state of a running sender

**Found by** a model, which read the tests for races. No run has shown it.

**Cause.** `TestEvictionEndsASenderWhoseSocketIsFull` polled `wait_event = 'WalSenderWriteData'`. That is NULL while the sender runs, as it does until its socket is full and at each wake-up afterwards. A NULL ended the test, where it should have polled again.

**Fix.** The test counts the senders that wait there. The product is unchanged.

**Test.** That test.
