# Labels that run together count as shown

**Found by** a tester (a model), on a real node over PostgreSQL 18.

**How it shows.** This view's second column is the same in every row, and its names come in the order of the salaries. PostgreSQL's own order, from a hash join, did not rank them.

```sql
SELECT name, concat(repeat('x', n), repeat('x', 30 - n))
FROM generate_series(1, 30) n LEFT JOIN staff ON salary = n
```

**Cause.** `keepsArguments` takes joined text to hold each of its pieces, so `repeat('x', n)` counts as a [label](../hidden-orders.md#places) that tells the rows apart. Nothing shows where one piece ends.

**Why it is open.** To distrust joined text would shuffle every calendar that shows `day || ': ' || title`. To judge only the whole text misses a piece that reads a hidden column, and a separator can be part of a piece.

**Test.** `TestLabelsThatRunTogetherRankNothing` in `planner` is expected to fail.
