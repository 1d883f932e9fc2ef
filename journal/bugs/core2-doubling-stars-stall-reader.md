# A chain of stars stalls the reader

**Found by** a tester of [the walk with scopes](../holding-columns.md#who-decides), which caused it. A function that nobody called had 30 `WITH` queries, each a `*` over a natural join of the last with itself. No commit arrived after it was made.

**Cause.** A `*` gave the columns of both sides, so they doubled at each level.

**Fix.** A result lists each name once, which is all that a look-up needs. The search for a helper that writes could multiply too, and now judges each function once.

**Weighed.** A budget for each text would also end it, but past the budget all columns would have to be held.

**Test.** `TestChainsOfStarsAndOfCallsCostOnlyTheirLength`.
