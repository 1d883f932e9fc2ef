# A list in a view ranked a hidden column

**Found** by a tester, on a node over PostgreSQL 18. `SELECT name FROM generate_series(1, 99) n JOIN staff ON salary >= n AND salary < n + 1`, as a view, listed the names by salary. 0.3.0 did not.

**Cause.** [A list's numbers are hashed](../hidden-orders.md) if a hidden column is looked up in it. But only a plain `n = column` counted as a lookup, and only a bare `VALUES` or function as a list.
So a range or `n + 1` escaped, and so did `JSON_TABLE`, `jsonb_to_recordset`, a materialized `WITH` query and a `UNION ALL` of constants.

**A first fix** let any condition of the same join link the list. Four forms stayed open, as they are in PostgreSQL's usual plans.

| form | in 0.3.0 |
|---|---|
| `generate_series(1, 99) n LEFT JOIN staff ON salary = n` | not ranked |
| the same list with a scalar or lateral subquery that looks up `n` | ranked |
| a recursion that counts, joined to `salary` | ranked |
| a column such as `count(*) OVER (ORDER BY salary) > 0`, even if nothing reads it | ranked |

**Fix.** [Places are settled once the view is bound](../hidden-orders.md#places), from the flow of its values, and no longer join by join.

**Tests.** `TestNoOrderFollowsWhatIsHidden` has these forms as kinds of rows and as layers. `TestAListKeepsItsOrderWhereThatRanksNothing` has what must not be shuffled.
