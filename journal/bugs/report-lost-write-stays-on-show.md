# A write that a failover lost stayed on show

**How it showed.** 30 s after the client was live again, `mutate` still waited, and its guessed row showed. Found by a tester of the clients (a model).

**Cause.** The wait was for a position that the new history might take days to pass.

**Fix.** A client that has seen a history end rejects with `08007` if a heartbeat from after the call is still short of the position. A pending `after` is dropped at a new history, since a subscribe holds every earlier commit anyway.

**Cost.** Such a client can no longer wait for a future position. One that never saw the old history cannot tell, and waits.

**Wrong turns.** Rejecting at the change of history itself would be wrong: the position may be of the new one.

**Test.** "a new history ends the waits…" in `clients/js/test/origin.test.ts`.
