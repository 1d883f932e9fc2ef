# Labels that run together count as shown

**Found by** a tester (a model), on a real node over PostgreSQL 18.

**How it shows.** This view's second column is the same in every row, and its names come in the order of the salaries. PostgreSQL's own order, from a hash join, did not rank them.

```sql
SELECT name, concat(repeat('x', n), repeat('x', 30 - n))
FROM generate_series(1, 30) n LEFT JOIN staff ON salary = n
```

**Cause.** `keepsArguments` takes joined text to hold each of its pieces, so `repeat('x', n)` counts as a [label](../hidden-orders.md#places) that tells the rows apart. Nothing shows where one piece ends.

**Fix.** A piece counts as shown only if it can be found from one end of the text (`bind/joined.go`): a constant, a date, a number before a separator, JSON, or the one piece that is left between those.
Of the rest, what the text starts or ends with is computed for each row of the list. It is a label if no row's is the start, or the end, of another's. No later piece can then cancel it.
`string_agg` joins its rows' texts in the same way, and had the same leak.

To distrust all joined text would have shuffled every calendar that shows `day || ': ' || title`. To judge only the whole text misses a piece that reads a hidden column.

**Cost.** A list whose only label stands between two stored texts is now shuffled, as is `name || n` with no separator, since a name may end in a digit.

**Tests.** `TestLabelsThatRunTogetherRankNothing`, and five more calendars in `TestAListKeepsItsOrderWhereThatRanksNothing`.
