# Some calendars are shuffled, though their order tells nothing

**Found by** a tester (a model), who compared the order of 100 everyday views on a real node with PostgreSQL's. None has an `ORDER BY`, so no answer is wrong.

**How it shows.** These give something other than totals of hidden rows for each day, and come in a hashed order:

| shape | cause |
|---|---|
| `d::date` beside `sum(…) OVER (ORDER BY d)`, if the series' ends are stored or `now()` | Such [labels](../hidden-orders.md#places) are judged in each run, by the sign of a row's place, which a window's key does not have. |
| `to_char(d, 'YYYY-MM')`, where a recursion makes the months | A recursion's labels are not computed. |
| `day + n * interval '1 month'` for several hidden rows, or a recursion that steps by a stored number of days | The label reads a hidden column. [One row's schedule](query-one-rows-schedule-is-shuffled.md) keeps its order. |

`ARRAY(SELECT max(…) …)` over a calendar, with no label at all, is shuffled too. That is by design, since the same shape can rank a hidden column. It is the one most likely to surprise, because a sparkline's order is its meaning.

**Fixed** for a series with fixed ends. If its labels differ, they give the row, and so any key that is computed from it.

**What to try.** For the others, the window's hash could be `NULL` wherever the series' is.

**Test.** `TestACalendarWithARunningTotalKeepsItsOrder` in `planner` has the fixed case, and expects the other to fail.
