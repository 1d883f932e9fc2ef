# Offline, another token showed none of its saved rows

**Found by** a tester (a model) of the clients' fixes.

**How it showed.** An application opened offline with one tenant's rows. After `setToken` for another it was `loading`, and so it was after going back.

**Cause.** Saved rows were restored only to a client without a position, and the first restore had given it one.

**Fix.** They are restored while no node has served the client, and it holds no rows.

**Cost.** None.

**What is left.** Once a node has served a client, its position may not go back, so another token's saved rows need a new client. The manual says so.

**Test.** "a client that starts offline shows each token's saved rows…" in `clients/js/test/offline-owners.test.ts`, which failed without the fix.
