# Hidden rows decide some verdicts on limits

**Found by** a review of the documents, by models.

**How it showed.** Plans compete by what they really cost, and hidden rows are part of that. A join of the same 200 visible rows was charged 193,132 bytes alone, and 451,241 among 60,000 hidden ones,
where another plan won. A user who tuned a second query to the limit could tell which did.

**Fix.** Before a start or a commit fails for the user's memory, each window under a policy is weighed by all its plans, and charged for the lightest (`window/rebate.go`).
It keeps the plan that it runs. Below the limit nothing changes, since what fits by the running plans also fits by the lightest.

**Cost.** At the limit, an error or a commit of that user can take a fifth of `--max-query-time` longer, and a start is tried again if that made room. A user can hold more than it is charged for, which the node's own bound still counts.

**What failed.** Weighing only at starts left a query that grows: the heavier plan led to a rebuild, which needs more room at its peak than the commit does.

| Weighed, and not built | Why not |
|---|---|
| Choose the plan by visible rows alone, or move to the lightest. | A small tenant of a large table would get the plan that reads all other tenants' rows. |
| Charge such queries only for their results. | The limit would no longer bound a user's joins together. |
| Use no sketches under a policy. | By [the measured times](../search-sketches.md), a search of a few million rows would get `54000`. |

**What is left of the user's limit.** Windows share cells, so one plan can make cells that another query then gets for nothing. Cells for each window would end that, and take memory from every user; that was not built.
A plan that is not weighed in time does not count, and a weight stands until the running plan's rows change. Weighing every plan to its end would take up to 12 starts for each of 1,000 queries, where the error must be quick.

**What cannot be fixed.** Take a policy that no index can answer, such as a test of a hash, and a table with one visible row. To answer, a node must judge every row, so its time has no bound as hidden rows are added.
If the policy has a subquery for each row, its memory has none either, unless each change to that subquery's table judges all rows again. A verdict that ignores hidden rows is the same for all those tables.
If it is an answer, one query can take any amount of a node. If it is a refusal, the table of one row is refused too. So `53000` must depend on hidden rows, as PostgreSQL's `statement_timeout` does.
It tells how much work they are, and shows no value.

**Tests.** `TestThePlanThatHiddenRowsChooseLeavesTheSameRoom` and `TestThePlanThatHiddenRowsChooseEndsNoQueryThatGrows`.

**Closed once, by a sentence in the manual.** Any bound on a node's work depends on hidden rows, and without one a query could take the node. PostgreSQL tells more: an ordinary user's `EXPLAIN ANALYZE` counted all 776 hidden rows of 777.
The case of shared cells could be mended, but tells the same thing. [The limits](../../docs/reference/limits.md) have it.

**Open again.** Another developer (a model) checked the proof, and it holds for any bound on a node's work. `TestThePlanThatHiddenRowsChooseSharesTheSameCells` is expected to fail again.
Charging each window for the cells that it shares would mend only that test, and would charge every user several times for one list of memberships.
