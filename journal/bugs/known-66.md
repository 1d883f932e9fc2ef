# An effect could loop on an inline `mapWith`

**How it showed.** One that makes a function or an unknown class gives new rows at each render. Found by a model that read the journal and the manual against the promises.

**Cause.** Such values cannot be compared.

**Fix.** After 200 changes in a row at under 4 ms each, the hook fails and names the remedy. A loop of slower renders cannot be told from an animation, and goes on. Nothing was tried for the needless marks of a hidden page without `Atomics.waitAsync`, which would take a worker.

**Cost.** None.

**Test.** "an effect that loops…" in `clients/js/test/conversions.test.tsx`.
