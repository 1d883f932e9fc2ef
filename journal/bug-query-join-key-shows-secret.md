# A view's join key failed on a hidden row

The fixer of [seeds-set-function-runs-before-join](bug-seeds-set-function-runs-before-join.md) found it by reading. A view joins a table with the user's own rows,
and then a third by `code::int`. That cast could run on another user's row, and quote it.

**Cause.** The third table could be joined before the second.

**Fix.** An item whose key can fail on a withheld column waits for the items that are joined before it (`postponeItems`). Cost: it cannot drive the join.
A call that fails only on size, such as `lower`, does not count.

**Test.** `TestAViewsJoinKeyFailsOnNoHiddenRow`.
