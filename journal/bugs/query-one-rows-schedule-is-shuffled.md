# A schedule that is made of one row was shuffled

**Found by** a tester of SQL (a model). No release had it.

**How it showed.** A view gave `day + n * 7` for one job and a series, or stepped from that job's day in a recursion. The dates came in a hashed order, and `LIMIT 3` took other dates than PostgreSQL.

**Cause.** Since [places are hashed unless that is proved needless](../hidden-orders.md#places), any operation on a list and a hidden value counted as a look-up. And a recursion started from one row only if that row was a total.

**Fix.** A table whose whole key is fixed has one row at most, and so has a `LIMIT 1`. A recursion from such a row keeps its order if it shows its counter. Adding that row's number or date to a list is no look-up, since it moves all places alike. Any further use of the sum, as in a join, still is one.

**Weighed.**

- To exempt the single row from all operations is simpler. But one row can hold an object of salaries, and `doc ->> n` would rank them.
- To take `day + n` for a label would also keep the order beside a join. But a day that is `NULL` or infinite gives all rows the same label.
- The tester's chart, `ARRAY(SELECT max(…) …)` with no label, [stays shuffled](calendar-shuffled.md). The `max` of one row is that row, so the same shape ranks a hidden column.

**Tests.** Five more views in `TestAListKeepsItsOrderWhereThatRanksNothing`. `TestPlacesTellNoPermutationOfAHiddenColumn` has five lists that those simpler fixes would let rank.
