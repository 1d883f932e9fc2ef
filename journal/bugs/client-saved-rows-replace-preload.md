# Older saved rows replaced preloaded ones

**How it showed.** A page went from its preload back to saved rows, with one that had been revoked. Found by a tester of the clients (a model).

**Cause.** Any rows counted as the hook's answer.

**Fix.** By [the rule of origins](client-tenant-switch-in-outage.md), stale rows are an answer only if they are later than the preload. `/query` names its history. Saved rows of another history never win until a node has confirmed that history.

**Cost.** None.

**Wrong turns.** Rows that Drizzle had converted first lacked their origin, so an old preload hid them. A reviewer (a model) saw that.

**Test.** "saved rows replace preloaded ones only…" in `clients/js/test/preloaded.test.tsx`.
