# Clients that React threw away connected, and sent after a sign-out

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** Under `Suspense`, `useMemo` made three outbox clients. The two that no effect ever saw heard of the next write, connected, and stayed so.

**Cause.** The outbox listens and sends from its constructor on.

**Fix.** [A sign-out ends them](pages-sign-out-leaves-other-tab.md). And until the application uses a client, it heeds no notices, sends only what it finds at its start, and then closes its connection.

**Weighed.** Starting the outbox only at the first use is simpler. But a program that makes a client just to send the last run's writes would then send nothing, in silence.

**Cost.** While writes from an earlier run wait, such a client still has a connection.

**Test.** "a client that nothing uses…" and "after a sign-out no other tab…" in `clients/js/test/outbox-store.test.ts`.
