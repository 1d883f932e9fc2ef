# An inline `mapWith` that read a store kept its old values

**How it showed.** After a change of currency, the page had `10 USD,21 EUR`. Found by a tester of the clients (a model).

**Cause.** The new function was compared with a new run of the old one, and both read the changed store.

**Fix.** The rows on show are compared too. That stops after five changes in quick succession, or a conversion that reads the clock could make an effect loop.

**Cost.** Two more runs of inline conversions at each render.

**Test.** "an inline mapWith that reads a store…" in `clients/js/test/conversions.test.tsx`.
