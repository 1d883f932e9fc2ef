# A check of each finished plan

Topic: Testing and measuring

Everyone who looked at views and definers' functions found another rewrite that moved a cast ahead of what hides its row. So the planner now checks its own result.

## How

A *hazard* is a call that can fail on a withheld value. `lower/precedence.go` reads from the bound query which guards, branches, joins and conditions are written before each.
`lower/audit.go` then follows the finished plan in the order in which it runs, through probes, arguments and subplans. Each hazard must come after those tests, or after a trial that catches its error.
It also checks that nothing which can fail stands before a policy. A query whose first plan breaks this gets `0A000`. An alternative that does is dropped.

| option | verdict |
|---|---|
| Follow each condition by its address | Lowering restates them: equalities become classes, and a union's columns are replaced. Everyday queries would be refused. |
| Have each rewrite carry a proof | A rewrite that forgets to is the fault that the check is for. |
| Let a condition's columns and constants stand for it | Chosen. They outlive every rewrite. |

## What it cannot see

- Another test of the same columns and constants passes for the one that is needed.
- A hazard that lowering rebuilds, as for one branch of a union, is not followed. Nor is an operator's own failure on a bare column.
- Of over 24 conditions before a hazard, or marks in a condition, only the first and last 12 are followed. A long `CASE` would otherwise cost its square.
- It does not know what a seal protects. `TestWhatIsWithheldDecidesNoRowsOrErrors` holds that.
- A subquery in `FROM` that reads no other item has no join written before its own conditions. PostgreSQL runs it by itself too.

Errors on what the user may read are not checked. The contract leaves those to the plan.

## What it found

To see whether it refuses what is everyday, we marked every column as withheld and ran the generated queries. One was refused, and rightly:
a `LIMIT` moved a guard into the branches of a union, where the branch that computes a `MATERIALIZED` query for its errors ignores guards.
So a view for administrators quoted a hidden value to anyone. `TestNoLimitMovesACheckAheadOfItsGuard` holds the fix.
Another was refused wrongly. A cast stood both in an `ON` and inside the subquery that it joins, and got the needs of the first in both places.

## Test

`TestAPlanThatMovesAHazardAheadIsRefused` gives it seven faulty rewrites.

## The order of evaluation, in full

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

A condition that reads none of a query's rows, such as `is_admin()` or the `IF` around a `RETURN QUERY`, is tested before anything in that query runs.
A set function in a select list runs only for the query's rows. In a view or a definer's function, a condition that can fail on a column waits for
the joins and conditions before it. So do a join's key, such as `a.code::int = b.id`, and a lateral item. A subquery in `FROM` that reads no other
item may run by itself, so put what hides its rows inside it. Each finished plan is checked, and one that would break this order gets `0A000`.

If a query can fail on a row, it gets a view's computed column or a definer's result only as a whole, so that no error tells of one part.
Such a value then gives [probes](../docs/reference/sql.md#queries-that-scale) only if it is a [simple expression](../docs/reference/sql.md#simple-expressions), reads no row, or is an `OR` of equalities and `EXISTS`,
also behind `IF`s that read no row. A column that is computed from shown columns alone keeps all its probes.

Constants are folded as in PostgreSQL. An immutable expression of literals and parameters, such as `1/0`, fails even if no row reaches
it, unless another constant rules out its arm of `CASE`, `COALESCE`, `AND` or `OR`, or it is a column that nothing reads.
A subquery's sort key is computed even if its order decides nothing, as under `count(*)`, once a row has passed all conditions. Unless it is a guard, it may be
skipped under a `LIMIT`, in a grouped join, and inside a function, a policy or a nested view. An error that the result does not need depends on the plan in PostgreSQL too.
Where several rows, elements or operands fail, Fanlight and PostgreSQL may each report another's error.

PostgreSQL runs a materialized `WITH` query by itself, and so a function in `FROM` that it does not inline, such as one in PL/pgSQL
or with `SECURITY DEFINER`. Your conditions never fail on rows that those leave out. If one has a guard or a column that can fail, all its rows are
computed, also under a `LIMIT`. No condition of yours enters a definer's function that can fail on a row, so pass what narrows it as an argument.
Arithmetic can fail. Joining texts and building JSON do not count, and a value such as `auth.uid()` counts only for a user for whom it does fail.

## Privileges that a result does not need

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

- A query needs `USAGE` on the schemas that it names, `SELECT` on each table or on the columns that
  it reads, and `EXECUTE` on each function. Otherwise it gets `42501`. A policy beside one that is `USING (true)` needs
  none, and nor does a function or subquery in a column of a view that the query does not read. Nor does a call in an unread aggregate or column of a
  `UNION ALL`, or one that a constant rules out, as beside `OR true`. Any other part that the result does not need may give `42501` or not, also where
  PostgreSQL does the opposite. The error names the table or function, so remove that part or grant it. No answer holds a value that is not granted.
  A revoked built-in function on constants can give another error first: `6 / round(0, 1)` gives `22012`.

## Rare cases, as of 0.4.0

- A query that can fail on a row gets a view's computed column only as a whole, so that no error tells of one part. That can cost it probes.
