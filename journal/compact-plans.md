# Compact plans for long PL/pgSQL helpers

Topic: SQL and plans

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

## The problem

Half of Capgo's read policies, and 134 of its 285 queries, passed the limit of 500,000 steps of planning. Its role checks are ordinary PL/pgSQL: a dozen `IF`s and `SELECT INTO`s
in a function, five functions deep. A body becomes one expression by copying each variable to its uses, and the rest of the body to each branch. Both multiply.

## Options

| option | verdict |
|---|---|
| Raise the limit | The growth is exponential, and the limit protects the node. |
| Always share values and join branches | A helper such as `is_member(org_id)` gives a scan its probes only because it is copied. |
| Plan again that way when the first plan is too complex | Chosen. No query that worked has another plan. A refusal can take twice as long. |

A compact plan computes each assigned value once, in a `Let`, and a `SELECT INTO` as one subquery of a tuple. A statement with several ways through it runs as the only round of a loop, since
loops already gather variables and exits in a state. An `IF` on constants keeps one branch. Together those took the 134 queries to 18, and the 32 policies to 2. We did not measure them apart.
One such policy still took up to 370,000 steps, so a join of two would fail. Parsing each body once, and three times the limit for a compact plan, left 7 queries and 1 policy.

## What it assumes

A `Let` is evaluated when it is reached, and no pass drops one. That is what lets a shared value stand for its own check.

We forced compact plans for every query, and ran the answers against PostgreSQL, the planner's tests, `sqltest`'s generated bodies, and the windows' tests of hidden rows, loops and churn. One case
differed: a strict set function ran its body for a NULL argument, because its list of rows was computed before they were filtered. `compact.sql` keeps that case. The suite does not force them.

A review forced them again, on about 1,100 generated functions with handlers, loops, `EXECUTE` and `SECURITY DEFINER`, some in policies and over hidden rows, and on 40 subscriptions through 25 commits.
No rows differed from PostgreSQL 18's. Three calls failed in a subquery that PostgreSQL drops beside a NULL variable, which the contract allows.
