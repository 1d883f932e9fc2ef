# Some calendars are shuffled, though their order tells nothing

**Found by** a tester (a model), who compared the order of 100 everyday views on a real node with PostgreSQL's. None has an `ORDER BY`, so no answer is wrong.

**How it shows.** These give something other than totals of hidden rows for each day, and come in a hashed order:

| shape | cause |
|---|---|
| `d::date` beside `sum(…) OVER (ORDER BY d)` | A window's key must be shown as it is. [Labels](../hidden-orders.md#places) count only for the places of a list. |
| `to_char(d, 'YYYY-MM')`, where a recursion makes the months | A recursion's labels are not computed. |
| `day + n * interval '1 month'`, or a recursion that steps by a stored number of days | The label reads a hidden column. |

`ARRAY(SELECT max(…) …)` over a calendar, with no label at all, is shuffled too. That is by design, since the same shape can rank a hidden column. It is the one most likely to surprise, because a sparkline's order is its meaning.

**What to try.** A window's key that is a series' column could follow that series' veil.

**Test.** `TestACalendarWithARunningTotalKeepsItsOrder` in `planner` is expected to fail.
