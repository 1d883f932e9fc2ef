# A write that was under way answered for one that a failover had lost

**Found by** a tester of recent fixes (a model), in TypeScript and Kotlin. No release had it.

**How it showed.** A failover without a copy lost a confirmed write. The next one was under way, committed on the new primary, and showed as done. The user closed the app. At its next start, the first write was taken for safe, and never sent again.

**Cause.** A new connection is [asked only about the last confirmed write](device-zone-loss-drops-confirmed-write.md), since a failover loses the end of the log. That holds only if all were confirmed on one side of the failover.

**Fix.** A write is confirmed only once the connection that has seen it has answered for all earlier ones. If one of those is lost, it goes first, and the later one follows again under its key.

**Weighed.** To ask about every kept write needs no such rule, but costs up to 2,000 questions on each connection. To send the later write again whenever the connection has changed would upload a large one twice.

**Cost.** A write that meets a new connection stays in the outbox for one more question. The outbox's bundle passed 8,000 bytes with gzip by about 30, so its test now allows 8,200. We first won those bytes back with a slower reader of old photos and two terser errors, and undid that as a bad trade.

**Tests.** "a write that commits after such a failover does not answer for one that was lost" in `outbox-store.test.ts`, and `TestAWriteThatWasUnderWayDoesNotAnswerForOneThatWasLost`.
