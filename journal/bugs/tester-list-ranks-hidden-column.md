# A list in a view ranked a hidden column

**Found** by a tester, on a node over PostgreSQL 18. `SELECT name FROM generate_series(1, 99) n JOIN staff ON salary >= n AND salary < n + 1`, as a view, listed the names by salary. 0.3.0 did not.

**Cause.** [A list's numbers are hashed](../hidden-orders.md) if a hidden column is looked up in it. But only a plain `n = column` counted as a lookup, and only a bare `VALUES` or function as a list.
So a range or `n + 1` escaped, and so did `JSON_TABLE`, `jsonb_to_recordset`, a materialized `WITH` query and a `UNION ALL` of constants.

**Fix.** Any condition that reads the list links it, and a list is any relation that is made of such parts alone (`Select.TiesOf`).

**Still open.** These forms in a view or a definer's function give their rows in the order of the hidden `salary`. PostgreSQL's usual plans do the same.

| form | in 0.3.0 |
|---|---|
| `generate_series(1, 99) n LEFT JOIN staff ON salary = n` | not ranked |
| the same list with a scalar or lateral subquery that looks up `n` | ranked |
| a recursion that counts, joined to `salary` | ranked |
| a column such as `count(*) OVER (ORDER BY salary) > 0`, even if nothing reads it | ranked |

To hash the first three would also shuffle a calendar that is left-joined to its events, which applications expect in order. The list would have to be hashed only where the view hides its numbers.
That is known once the view is bound, and the orders of its aggregates are fixed before.

**Test.** `TestNoOrderFollowsWhatIsHidden` has three more kinds of hidden rows.
`TestNoListThatIsLeftJoinedRanksAHiddenColumn` is expected to fail.
