# More orders that a hidden key upsets

**Found by** a tester (a model) of [the fixes for ties](bug-core-with-read-twice-mixes-rows.md). The causes are from reading.

| showed | cause | now |
|---|---|---|
| `GROUP BY` a hidden column `UNION ALL` a default gave the default first. | Only a hidden key had the turns written out. | Fixed: any hidden column does. `TestAUnionHasItsSidesInTurnBesideAHiddenKey`. |
| Two readers of a numbered `WITH` query mix rows if each has a limit. | The limit that `limitRanks` adds lacks the window's `Ties`. | Open. |
| `unnest` or `VALUES` in a side of a union is sorted by value. | `InTurnOfRows` stops at a union. | Open. |
| So is a lateral union or `VALUES`. | The hidden key is outside it, so no turns are written. | Open: `TestALateralUnionHasItsSidesInTurnBesideAHiddenKey`. |

No fix was tried for the open ones.
