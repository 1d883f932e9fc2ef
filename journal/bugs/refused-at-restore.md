# A restore during a migration went unannounced, or stranded a subscription

**How it showed.** A client came back to a restored primary while its table was being copied. `watch` printed a lower position with the reason `initial`, and never `history`. With `--after` it was still stale 40 s later. Found by a tester (a model) of the clients.

**Cause.** A node cannot give a result then, and the old rows are another history's, so it refuses for now. The client subscribed anew, which the node takes for a new subscription, and sent the old history's position again.

**Fix.** Both clients remember the history of a subscription's last result. Once it has had one they send no position, and an `initial` reset in another history has the reason `history`. `docs/reference/protocol.md` tells other clients to do the same.

**Cost.** None to the protocol's format. For the size, see `bug-old-error.md`.

**Tests.** `TestASubscriptionThatIsRefusedAtARestoreHearsOfTheNewHistory` in `client`, and "a subscription that is refused at a restore…" in `clients/js/test/connection.test.ts`.
