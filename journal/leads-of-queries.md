# The testers' leads on queries and values

Topic: Testing and measuring

| lead | outcome |
|---|---|
| A climb with no counter goes on past its goal. | Shown. On a chain of 10,100 parents whose first is shared, `WHERE can(id)` gives `54000`. That is the documented limit on recursion, and no wrong row. Stopping at the goal would keep the walk from being turned around, and so cost policies their probes. |
| Under a `LIMIT`, a window computes the result's columns for spare rows. | Not so in four shapes of query, before and after commits: `TestNoColumnIsComputedForARowPastTheLimit`. |
| `DISTINCT ON` in a definer's function chooses by a hidden key. | Not so: `TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart`. It did [choose differently for two readers](bugs/core-with-read-twice-mixes-rows.md). |
| `'[0'::int[]` gives `2202E` for `22P02`. | Fixed: `TestTheFirstErrorIsPostgreSQLs`. |
| On PostgreSQL 15, two malformed intervals are read otherwise. | [Fixed](bugs/known-intervals-on-15.md). |
| `54001` refuses some nested helpers with loops. | A documented limit. Not tried again. |
| Other code counts on the order of conditions. | [A join's conditions did](bugs/refix-fallible-where-quotes-hidden-row.md). |

Two subqueries without an order, as in `ARRAY(SELECT a FROM v), ARRAY(SELECT b FROM v)`, listed their rows in different orders if the key was hidden or missing. [They now pair](bugs/known-unpaired-lists.md).
