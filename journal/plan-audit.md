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
