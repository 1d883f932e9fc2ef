# A slow write kept revoked rows in a collection

**Found by** a tester (a model) of the binding for TanStack DB, before its release.

**How it showed.** While one write waited for its server, a revoked row stayed in the collection, and so did all rows of the tenant before. The state was `live`.

**Cause.** TanStack DB holds every change back while a write is under way, except a truncation. The binding truncated only for an error or a result that was loading again.

**Fix.** Once a change has been held for 250 ms, the binding truncates and writes all rows again, in one transaction. Doing so at once would cost that pass at every write, since a write's own rows always arrive while it is under way.

**What is left.** A write's own guesses are TanStack's, and show until it ends, also under another token. The guide says so.

**Test.** "a write that hangs does not keep a collection's rows from changing" in `clients/js/test/bindings.test.tsx`.
