# A waiting write was missing where its patch read the parameters

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** With `(rows, _, params) => …`, a screen that opened after the write's first attempt lacked it.

**Cause.** The function's length was taken to tell whether it counts from `before`. It was wrong the other way too: with a default or a rest parameter, a total counted a write twice.

**Fix.** Where the rows may have the write, the patch gets a proxy for `before`, and its outcome is dropped if it looked at that. Patches above a dropped one do not fix their own `before` until it has gone.

**Cost.** One call of the patch in vain.

**Test.** `clients/js/test/outbox-guesses.test.ts` has both forms.
