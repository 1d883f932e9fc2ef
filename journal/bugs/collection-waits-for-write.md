# A slow write kept revoked rows in a collection

**Found by** a tester (a model) of the binding for TanStack DB, before its release.

**How it showed.** While one write waited for its server, a revoked row stayed in the collection, and so did all rows of the tenant before. The state was `live`.

**Cause.** TanStack DB holds every change back while a write is under way, except a truncation. The binding truncated only for an error or a result that was loading again.

**Fix.** Once a change has been held for 250 ms, the binding truncates and writes all rows again, in one transaction. Doing so at once would cost that pass at every write, since a write's own rows always arrive while it is under way.

**The guesses.** A write's own are whole rows, and showed until it ended, also under another token. A sentence in the guide was no fix. Now the binding rolls its transaction back at the first result under other claims, which rejects `isPersisted` though the write may commit. A transaction that the application makes itself, with its own `mutationFn`, never passes the binding, and stays the application's to roll back.

**Tests.** "a write that hangs does not keep a collection's rows from changing" and "a write's guesses leave a collection with its rows, at an error or under other claims" in `clients/js/test/bindings.test.tsx`.
