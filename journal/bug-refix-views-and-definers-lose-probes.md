# Narrow queries of some views and definers read the whole table

**Found by** a tester (a model) of the planner's fixes, which brought it. **It is open.** They stay, since they close leaks.

| on 300,000 rows, on busy cores | now | at b3c56ee2 |
|---|---|---|
| a view's `at > now() - interval '1 hour' AS recent`, with `WHERE recent AND price * qty > 0` | `54000` | 0.02 s |
| a definer's `sum(price) … GROUP BY id` of `numeric`, with `WHERE id = 5` | 2 to 5 s | 0.03 s |
| `WHERE can_see(org, owner) AND total > 0`, where that is `owner = me OR EXISTS …` | 0.6 to 1 s | 0.02 s |

**Cause, by reading.** Any arithmetic can fail, so `withholdValue` seals each computed column, even one whose inputs the view shows. And `takesAnyInputs` counts a sum of `numeric` as failing, so no condition enters the definer.

**To try.** Leave a column unsealed if the user may read all its inputs through that view. Count an overflow of `numeric` among the failures on size.

**Test.** Its script in `e2e/open`.
