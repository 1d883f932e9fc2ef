# A page of a view that joins an ungranted table reads the whole join

**Found by** a tester (a model) of [the mends to such pages](refix-view-pages-refused-again.md).

**How it showed.** An unordered `LIMIT 5` of only a computed column took 0.2 s before [joined keys were hidden](query-set-function-order-ranks-hidden-value.md), and gets `54000` at 1,200,000 rows.

**Cause.** The granted table's key is secret there, since its order would rank the hidden column that it is joined with. Rows then tie by the computed column, which no index gives.

**What that left open.** To follow the key again would bring that leak back. No other fix was tried. A hash of the key with a secret that all nodes share could be indexed.

**Test.** `TestAPageOfAComputedColumnBesideAnUngrantedTableStopsEarly`.

**Ended** by [a keyed hash](../hidden-orders.md), which replaced the code and the tests that are named above. `TestAnUnorderedPageOfHiddenRowsStopsEarly` covers it now.
