# One test of a point in an area held a core for 13 s

**Found by** a tester of live windows (a model), on a real node with PostGIS.

**How it showed.** A query of 140 bytes made a polygon of 480,000 corners near `1e308` and `1e-307`. With a visitor for each core, another user waited 13 s for a first result.

**Cause.** If rounding could decide the point's side of one edge, all edges were computed again with exact fractions, at up to 25 µs each.

**Fix.** Only the doubtful edges are. A point that has over 256 of those is refused, as one is on which versions of PostGIS differ. [Such corners are also read faster](share-tiny-floats-stall-newcomers.md).

**Test.** `TestOnlyAFewEdgesOfAnAreaAreComputedExactly`.
