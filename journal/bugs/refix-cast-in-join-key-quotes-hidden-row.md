# A view's cast in a join's key quoted a hidden row

**Found by** a tester (a model) of the planner's fixes. Earlier releases have it too.

**How it showed.** `22P02` quoted a hidden value, where PostgreSQL gives no rows: in `JOIN kinds ON kinds.id = val::int` after the join that hides the row,
and in `generate_series(1, val::int)` after a cross join with a list of administrators.

**Cause.** Conditions that can fail waited for the joins, but join keys were exempt. A lateral item waited only for those that an equality of columns links.

**Fix.** `logical.Hazards` says once what can fail on a withheld value.

- A key waits like any condition. Until then it joins as before, but a row on which it fails matches every row, and raises the error only if it passes all the rest.
- A lateral or outer item waits for all items that may drop its row, and for their conditions.

Reading found the same fault in more places, which are mended too:

| where | what went ahead |
|---|---|
| a column of a union, a group or a set function | It was not marked as withheld, so nothing waited. |
| `EXISTS (… lines WHERE doc = d.id AND lines.val::int > 0)` | The cast reads no column of the join, only what that finds. |
| a `Lookup` | Its shared conditions ran before its key. |
| a group ahead of its join, and a limit below a group | The table's own conditions ran before the join. |
| the trial run of a probe's source | Its "force" was a condition that is always false, and ran first. So the trial never failed. |

**Cost.** A row whose key fails reads all of the other table, where the query used to fail. A grouped inner join in a view whose key can fail is no longer cut short by a `LIMIT`.

**Test.** `TestNoPlanFailsOnARowThatAViewHides` runs every plan of generated views against PostgreSQL. `TestEachPlanFailsOnARowThatAViewShows` holds the other side.
[Each finished plan is checked](../plan-audit.md) too.

**What failed.** The first fix had the third table wait for the earlier ones. That took its plans away, and missed a table that is written first.
Taking a failed key for NULL would have lost the errors of visible rows.
