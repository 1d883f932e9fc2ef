# A slow client gets a result after its token has expired

**How it showed.** A tester (a model) of the clients read a first result of 13 MB at 1 MB/s, with a token that had 3 s left. All of it came, 11 to 12 s after the expiry, and then `28000`.

**Cause.** A node checks the token when it queues a step, and a close goes behind what is queued.

**Decision.** This is meant. The step was computed and queued while the token was good, and none is queued after it expires. A client that keeps reading gets its steps before any close.
Otherwise one whose link needs longer for a result than a token lasts could never get it. The [protocol](../docs/protocol.md) says so.

**Test.** `TestASlowButSteadyReaderGetsItsLastStep`, for a close with another cause, and `TestAnExpiredTokenStopsDelivery`.
