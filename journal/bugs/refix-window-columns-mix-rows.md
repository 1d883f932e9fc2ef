# Two readers of a window's columns mixed rows

**Found by** a tester (a model) of [the fix for computed secrets](query-set-function-order-ranks-hidden-value.md), which caused it.

**How it showed.** Over a view with `lag(a)` and `lag(b)`, two readers of one `WITH` query paired values of different rows.

**Cause.** The shared ties left out all windows' results, so that a limit could pass its window. The windows' arguments had stood in for them by chance, until the search noted only what is read.

**Fix.** Only totals are left out, which are the same for all rows. A limit now passes its ranks before it takes the ties.

**Test.** `TestTwoReadersOfAWindowsColumnsSeeTheSameRows`.
