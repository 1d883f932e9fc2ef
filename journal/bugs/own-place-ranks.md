# A row's place among its own rows ranks a hidden column

**Found by** the author of [the rule for places](../hidden-orders.md#places) (a model), by reasoning. A tester (a model) then ran it on a real node, over PostgreSQL 18.

**How it shows.** This view gives the names in the order of the salaries, under every secret. No value shows, only that order.

```sql
SELECT (SELECT name FROM staff WHERE salary = array_position(ids, b.id))
FROM bands b, (SELECT array_agg(id) ids FROM bands) a
```

So does any other way to a row's place: `strpos` in a `string_agg`, the least `LIMIT` that holds the row, a `row_number() OVER ()` or `WITH ORDINALITY` in a second reading of the table,
or the length of a running `array_agg`. PostgreSQL's own order ranked the salaries in each of these too. It breaks P3 all the same, since the definition spells out no order.

**Cause.** All readers of an enclosure's rows meet them in one hashed order, so that their lists pair. The row that comes first is therefore the first of the array too, whatever the hash.

**Why it is open.** Nothing was built. These were weighed:

| way | what stands against it |
|---|---|
| Hash the finished rows anew, as after `row_number()` | The view can gather the names in a `string_agg` first, whose order is bound by then. |
| A second hash for the scans under lists and limits that are looked into | Two readers of a `WITH` query must agree, so they would share it, and the leak stays. A position would also no longer index a list that is shown. |
| A second hash for each list, window, limit and result that comes after such a look-up | This should end the kind. But a self-join with `LIMIT 1` is such a look-up, and its pages would lose their index. Every operator that breaks ties has to change. |
| Count more window functions as numbering their rows | It mends one shape, and leaves the kind. |

**Test.** `TestARowsPlaceInAListOfItsOwnRanksNothing` in `planner` is expected to fail.
