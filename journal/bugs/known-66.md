# An effect could loop on an inline `mapWith`

**How it showed.** One that makes a function or an unknown class gives new rows at each render. Found by a model that read the journal and the manual against the promises.

**Cause.** Such values cannot be compared.

**Fix.** After 100 changes in a row, one render keeps the last rows. That ends a loop, while an animation goes on. If no render follows in 100 ms, the hook asks for one, so no conversion is lost. After two such rounds, or two at under 4 ms a render, it fails and names the remedy. At first only the speed counted, and a slower loop went on for ever.

**What is left.** A loop of renders that take over 100 ms each goes on. Nothing was tried for the needless marks of a hidden page without `Atomics.waitAsync`, which would take a worker.

**Cost.** In an animation of such rows, one frame in 100 has the rows of the frame before.

**Test.** "an effect that loops…" and "an animation of such rows…" in `clients/js/test/conversions.test.tsx`.
