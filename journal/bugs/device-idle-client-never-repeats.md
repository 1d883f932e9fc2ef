# An outbox with no subscription never repeated a write that a failover had lost

**Found by** a tester of the outbox, in TypeScript. Kotlin always connects.

**How it showed.** An app was opened again after a failover, and neither subscribed nor wrote. It reached no node, and its sign-out then erased the lost write.

**Cause.** A client that nothing uses rests unless a write is due, and only a node can tell that a confirmed one is.

**Fix.** It is [the same question](device-zone-loss-drops-confirmed-write.md): the client connects until a node has answered for its kept writes, and then rests.

**Cost.** One connection at the start, if the last run ended within a minute of a write and under a day ago.

**Test.** "a client that nothing uses sends a write again that a failover lost, and then rests" in `clients/js/test/outbox-store.test.ts`.
