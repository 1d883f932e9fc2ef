# More orders that a hidden key upsets

**Found by** a tester (a model) of [the fixes for ties](core-with-read-twice-mixes-rows.md). The causes are from reading.

| showed | cause | now |
|---|---|---|
| `GROUP BY` a hidden column `UNION ALL` a default gave the default first. | Only a hidden key had the turns written out. | Fixed: `TestAUnionHasItsSidesInTurnBesideAHiddenKey`. |
| Two readers of a numbered `WITH` query mixed rows if each had a limit. | The limit that `limitRanks` adds lacked the window's `Ties`. | It has them: `TestTwoLimitedReadersOfANumberedQuerySeeTheSameRows`. |
| `unnest` or `VALUES` in a side of a union was sorted by value. | `InTurnOfRows` stopped at a union. | Fixed. |
| So was a lateral union or `VALUES`. | The hidden key is outside it, so no turns were written. | Fixed. |

**Fix.** Whether a union's order is needed cannot be known while it is bound. So each union and list now gets columns that hold it (`bind/sides.go`), like a function's ordinality, and they are computed only where rows tie by their values.
That replaced the turns which were written into the query's order. Numbering them during lowering was weighed first: a streamed limit must know its whole order before its input is lowered.

**Test.** `TestUnionsListsAndFunctionsKeepTheirOrderInsideEachOther`.
