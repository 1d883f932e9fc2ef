# Some lists still rank a hidden column

**Found by** a tester (a model), with 68 views on a real node. Each looks up a hidden salary in a list, shows names, and has no `ORDER BY`.

**How it shows.** The names come in the order of the salaries. No value shows, only that order. Most of the views were hashed as [designed](../hidden-orders.md#places). These were not:

| shape | cause, in `bind/places.go` and `bind/flow.go` | PostgreSQL's own order |
|---|---|---|
| The list's value is shown, but masked: `n::text \|\| nothing`, or through an outer join that finds no row | `shown` does not know what can be `NULL`. | does not rank |
| A recursion shows another counter than the one that is compared, or its two counters feed each other | `counters` and `showsPlaces` take any one counter for all, and know only those that read themselves. | does not rank |
| A label turns on `now()` | It is sampled at one moment. | does not rank |
| A recursion's step is stored | It is taken for the walk of a tree. | ranks |
| A calendar with stored ends lasts years, and shows no year | It is sampled as one year. | ranks |
| A look-up with no condition, as `jsonb_object_agg(salary, name) ->> n` or `array_position`, and `jsonb_each` of that object | `compares` sees only conditions. The object is taken for a stored list. | ranks |

**Why it is open.** Each cause is there to keep an everyday order: a label such as `day || ': ' || total`, a tree, a year's chart. To drop one shuffles those.
The journal's option of ordering by the first place that shows the same would be exact for the masks, the clock and the calendars, since it needs no guess while planning. It is not built.
Without the rule for places, all such views would rank.

**Test.** `TestListsThatStillRankAHiddenColumn` in `planner`, as an expected failure.
