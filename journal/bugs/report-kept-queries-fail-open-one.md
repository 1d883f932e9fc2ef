# Closed queries failed the open one

**How it showed.** With a storage, a page's eighth filter ended with `54000`. Found by a tester of the clients (a model).

**Cause.** Kept queries count towards the user's limits, and nothing let them go.

**Fix.** At `54000` or `53000` the older half of them go, and the query asks again. It fails only when none is left.

**Cost.** Those screens no longer open offline.

**Wrong turns.** At first a result that was too large by itself cost all of them, as a reviewer (a model) saw. Only its message tells that limit from a user's.

**Test.** "closed queries give way…" in `clients/js/test/offline-kept.test.ts`.
