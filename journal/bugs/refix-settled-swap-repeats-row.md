# A settled patch that sorts repeated a row

**How it showed.** Two clicks on "move up" gave a list with one row twice. Found by a tester of the fixes (a model).

**Cause.** The fix of [settled patches](report-settled-patch-stays.md) paired rows by their order.

**Fix.** A patch that would change nothing in the real rows applies whole. Any other is run on each guessed row by itself.

**Cost.** In the second case, the order is the earlier guess's until that settles.

**Wrong turns.** Running it row by row in both cases mended the rows and not their order.

**Test.** "a settled patch that sorts…" in `clients/js/test/mutate.test.tsx`.
