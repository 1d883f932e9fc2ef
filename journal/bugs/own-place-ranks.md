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

**Fix.** One rule, in `bind/anew.go`: no order is taken under a hash that has gone into what it orders. A list, a limit, a window and the result are *takers*. Each knows the takers that its rows and values depend on,
and its rows tie by a new hash where one of those used theirs. That depends only on what comes before it, so the copies of a `WITH` query still agree.

| choice | why |
|---|---|
| The later taker changes its hash, and not the one that is looked into. | Otherwise a `LIMIT 1` that is shown and one that is looked up by would take different rows. |
| Any dependence counts, and not only a look-up of a hidden value. | Each round of probing had found another way to look up. A needless new hash shows nowhere. |
| A plain scan gets another hash in place. Anything else gets a union of one branch, whose ties are hashed. | The first keeps a page's index, which was what stood against this design. The second needed no change to any operator. |
| A limit does not count against its own rows. Nor does a window, unless a window's value meets a hidden one. | Which rows are first tells nothing of their order among themselves. `row_number() OVER ()` must still count upward. |
| Lists that lead to no other order all give up the same hashes. | A chart's labels would not pair with its values, if only those had a look-up. |

**What else it found.** The rows after a `row_number()` were hashed anew only through the order that carries over. The user's own `ORDER BY` of a constant column, or a `GROUP BY` of the key, brought the first order back.
The generated test also found that a union's columns carry hashes for its order, and that a view seals those, so that the first draft did not see them.

**What it broke at first.** [`SELECT INTO` in a loop](core2-select-into-tears-row.md), and [lists of one `WITH` query](core2-lists-of-one-with-do-not-pair.md).

**Cost.** Such views come in another shuffled order than before, so a client that resumes across the upgrade is reset once. A page over a limit, a window or a group that is hashed anew reads all of it.
Two lists of one table no longer pair if one of them is looked into, or feeds rows of that table, and only the other depends on a third order of it.

**Tests.** `TestARowsPlaceInAListOfItsOwnRanksNothing` crosses 12 kinds of rows, 11 ways to a place and 5 ways to show it. `TestRowsThatAreHashedAnewStillPair` and `TestAPageOfRowsThatAreHashedAnewStopsEarly` guard the rest.
