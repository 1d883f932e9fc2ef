# A write that cannot run refuses a readable function

**Found by** a tester of [the fix for functions that write](spec-write-in-with-brings-token.md), which caused it.

**How it showed.** A policy's function had an `INSERT` after its last `RAISE`. The planner never gets there, but its table's columns were no longer held, so the policy was refused. And a function whose write can run was refused for a column, which told nobody why.

**Fix.** A write counts only if no statement before it may end the function on every way. A query that is refused for a column is bound again as if all were held, and gets any other refusal first. That doubles the planning of such a query, within the same budget.

**Tests.** Two more forms in `TestGeneratedQueriesNeedExactlyTheColumnsThatThePlannerReads`, and `TestAFunctionThatWritesIsRefusedForThatAndNotForAColumn`.
