# An earlier client's rows outlasted a refused token

**Found by** a tester (a model) of the clients.

**How it showed.** The client of b3c56ee2 had saved a user's rows under other claims. They stayed when the new client gave up.

**Cause.** Those entries name no user.

**Fix.** They count as anyone's.

**Cost.** Other users' entries from that client go too.

**Test.** "a client that gives up erases rows whose user…" in `clients/js/test/offline-owners.test.ts`.
