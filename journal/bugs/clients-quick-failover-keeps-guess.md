# After a quick failover, a lost write stayed on show

**Found by** a tester (a model) of the clients.

**How it showed.** A failover kept the history, and was over before the client turned stale. It lost a write behind 1 MB of log. 40 s later the guessed row was still in a live result, and `mutate` was pending.

**Cause.** [The earlier fix](clients-lost-write-same-history.md) doubted a position only after a sign of a failover, and this one gave none.

**Fix.** Both clients need no sign. A heartbeat that began 2 s after the call and is short of the position gives `08007`. The client then also drops each pending `after`.

**Cost.** No client can wait for a future position any more.

**Wrong guesses.** The first heartbeat after the call looked like proof enough. But for up to 2 s it can be a former primary's, while the new one took the write.

**What is left.** A subscription with a lost `after` and no wait beside it stays `loading` until the log has passed that position. The node's own `POST /query` waits through the same code, and is documented to.

**Test.** `TestAWaitEndsIfLiveResultsStayShortOfItsPosition`, and "a failover that never shows…" in `clients/js/test/origin.test.ts`. Both failed without the fix.
