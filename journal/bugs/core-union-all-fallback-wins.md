# A default beat an override in `UNION ALL … LIMIT 1`

**Found by** a tester (a model) of the core.

**How it showed.** A policy's function selected the user's override, and after it `allow`. The override was `deny`, and the user got the row.

**Cause.** Beside a hidden key the number of a union's branch counts as secret, since a partition's may tell the key. So the values were sorted ahead of it.

**Fix.** A written `UNION ALL` with a hidden key gets an order by its sides, as one with a sorted side does. Only clearing the number's mark would lose the order of a third side, whose key shares a column with the inner number.

**Cost.** One more column in such a union, and its sums of floats are taken in that order.

**Test.** `TestAUnionHasItsSidesInTurnBesideAHiddenKey`.
