# A refresh kept an expired token's rows coming

**How it showed.** A client queued slow subscribes and then a refresh with a lesser token. Rows of the former user came 17 s after her token had expired.

**Cause.** The gateway took the new expiry at once, while the refresh waited at the end of the session's queue.

**Fix.** The step with which the engine changes identity says so (`Step.Refreshes`). Only then does the gateway take the new expiry and bearer, and send `accept`. Subscribes have a queue of their own, which a refresh passes. Refreshes that wait together are applied as one.

**Cost.** A connection whose former token expires before a busy engine has taken up the new one is closed with a time to retry.

**Test.** `gateway`'s `TestARefreshDoesNotExtendTheStepsOfTheFormerToken` and `TestARefreshIsAcceptedAfterTheLastStepOfTheFormerToken`; `engine`'s `TestARefreshPassesTheSubscribesThatWait`.
