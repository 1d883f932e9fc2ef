# Some lists ranked a hidden column

**Found by** a tester (a model), with 68 views on a real node. Each looks up a hidden salary in a list, shows names, and has no `ORDER BY`.

**How it shows.** The names come in the order of the salaries. No value shows, only that order. Most of the views were hashed as [designed](../hidden-orders.md#places). These were not:

| shape | cause | PostgreSQL's own order |
|---|---|---|
| The list's value is shown, but masked: `n::text \|\| nothing`, or through an outer join that finds no row | `shown` does not know what can be `NULL`. | does not rank |
| A recursion shows another counter than the one that is compared, or its two counters feed each other | `counters` and `showsPlaces` take any one counter for all, and know only those that read themselves. | does not rank |
| A label turns on `now()` | It is sampled at one moment. | does not rank |
| A recursion's step is stored | It is taken for the walk of a tree. | ranks |
| A calendar with stored ends lasts years, and shows no year | It is sampled as one year. | ranks |
| A look-up with no condition, as `jsonb_object_agg(salary, name) ->> n` or `array_position`, and `jsonb_each` of that object | `compares` sees only conditions. The object is taken for a stored list. | ranks |

**What failed first.** Each cause was there to keep an everyday order. An attempt to patch shape after shape left three more: a long calendar whose stored ends are independent, a look-up by arithmetic,
and `generate_subscripts` of a stored array. A list of leaking shapes does not converge.

**Fix.** The burden of proof is [turned round](../hidden-orders.md#places): places order rows only where a rule shows that they rank nothing.
The new test found one more kind, which has no list in it. `row_number() OVER ()` counts rows in their hashed order, and they then came in the order of a salary that was looked up by that count.

**A second tester** (a model) tried about 600 more views on a real node, and these kinds still ranked:

| shape | cause | fix |
|---|---|---|
| A recursion shows a depth that stands still: `NULL`, infinity, `NaN`, or a time of day plus a day | A constant step was taken for proof that it moves. So it was for `'infinity'::date + n`. | It must be an integer that is never `NULL`, or alone decide when the recursion ends. |
| A label is lost to a repeated key, when `json` or a row becomes `jsonb`, or keys such as `1` and `'1'` meet | The conversion counted as keeping all. | Repeated keys keep nothing, and no `json` value or row is a label by itself. |
| A salary is looked up by the length of a recursion's path | A path of stored values counted as a link. | It may meet hidden values only as a link. |
| `unnest(array_agg(DISTINCT salary))` | `DISTINCT` sorts, and the array counted as hashed or written out. | It keeps its order only if its elements are shown. |
| A window gathers names in one row, where its `ORDER BY` ties or it follows another window | Only a window with no keys counted as handing values on, and only for lists. | Any does, unless its keys hold the series itself. |
| `json_object_agg(n, …)::jsonb` beside a list of names | Its keys counted as labels of the other list, though `jsonb` sorts them. | An object pairs with no other list. |
| A window is ordered by the places in each hidden row's array | A stored list's order counted as data, also across rows. | That holds only for one row's list. |
| A window's `array_agg`, or that of a `ROLLUP`'s total, stands beside one row's key. This ranked a table's hidden key too. | A key that any row shows counted as shown in all. | Such rows stay hashed (`gathering.go`). |
| A recursion counts down from each salary, and also follows a link | A link excused its counters. | A counter that starts from many hidden rows may not be put to use. |

Two more were mended later: [own-place-ranks](own-place-ranks.md) and [labels-run-together](labels-run-together.md). Each round of probing found new kinds, so more are likely.
PostgreSQL's own order did not rank the first two of the table, nor a window's ties, the object or the arrays. The same run found that the first fix had shuffled a running total over a calendar, which is now taken for a histogram.
Other seeds of the test of pairs showed that two lists of numbered rows did not pair if only one was hashed anew. All are now hashed together.

**Tests.** `TestPlacesTellNoPermutationOfAHiddenColumn` and `TestAShownKeyExcusesOnlyItsOwnRow` in `planner`.
