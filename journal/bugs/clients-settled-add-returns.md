# A patch went on after its `mutate` had resolved

**Found by** a tester of the clients (a model).

**How it showed.** Behind one slow write, a quick one's patch brought a revoked row back into a list with a `LIMIT`, and hid a later change of a title.

**Cause.** [`mendGuesses`](report-settled-patch-stays.md) told guessed rows from real ones by their identity and their number. A patch that keeps to a limit changes no number, and a guessed row also has real values.

**Fix.** `relate` runs the patches in both orders and compares values. An arrived patch is applied only if the waiting ones overwrite all that it changes, and it adds no row. If the order makes no difference it is left out. Otherwise the earlier guesses go too, and the real rows show.

**Cost.** An earlier guess can go before its write arrives. Each patch runs a few times more while writes overlap.

**Test.** "a settled patch that keeps to a limit…" and "a settled patch hides no later change…" in `clients/js/test/mutate.test.tsx`.
