# One user's preload showed to the next

**How it showed.** A router kept Ann's preload. Bob's client showed it while it awaited his token. Found by a tester of the clients (a model).

**Cause.** A client with no token counted as the preload's user.

**Fix.** By [the rule of origins](client-tenant-switch-in-outage.md), no token matches no preload. The exception is a client that hydrated those rows, which are in the page already. The hook hears of a token when it is set.

**Cost.** A page that is opened before the first token shows `loading`.

**Test.** "a client never shows what was preloaded…" in `clients/js/test/preloaded.test.tsx`.
