# Functions that call themselves

Topic: SQL and plans

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

## The problem

A function's body becomes part of the plan, so one that calls itself was refused unless the call ended it. In [eleven applications](eleven-applications.md) that was the named cause of 28 refusals of 2,114 queries.
They merge JSON documents and walk folders.

## Options

| option | verdict |
|---|---|
| Turn it into `WITH RECURSIVE` | That fits only a walk whose result is the rows that it meets. These compute on the way back. |
| A plan that calls itself | It has no limit on depth, and takes a body with any number of calls. But every pass over plans, and the count of steps, takes a plan for a tree. Not built. |
| One copy for each level, and an error in the last | Chosen. It needs no new operator, so the rules on hidden rows hold as for any nested call. |

A plan has 32 levels. If that is too complex, the [compact plan](compact-plans.md) has 8. A call that goes deeper fails with `54000`, which no handler catches, so the answer is never wrong.
The price is that `fanlight check` passes a query that may fail on deep data. A cycle through a policy or a view is still refused: it is usually a helper that lacks `SECURITY DEFINER`.

## What it gains and costs

Estuary's 3 such queries now work. SeaSketch went from 298 queries to 317, with this and the first batch of small features, which we did not measure apart.
In `bench-features` on PostgreSQL 18, with 20,000 folders, 20 users and two cores, one run:

| ms | first result | update |
|---|--:|--:|
| a function that counts the folders below one | 8.6 | 2.3 |
| `WITH RECURSIVE` over the same folders | 7.6 | 2.0 |

## What failed

A body with two calls has 255 copies at 8 levels. That fits if the body is short. Fifteen of SeaSketch's queries still do not, and with the limit lifted they took from 2 to 28 million steps.
Nor did our tests of a call inside `RETURN QUERY` or under a handler, since each of those is copied for its checks too. Those need the second option.
The stand-in has no compact plans, so there a body with two calls gets `54001`.

At first such a body used up both budgets before it was refused: 5.3 s for one with six calls, on busy cores. Each chain of copies is now charged extra, and the same test took 0.4 s on idle ones.

## Rare cases, as of 0.4.0

- A function may call itself. `RETURN f(…)` in PL/pgSQL runs as a loop. Any other such call fails with `54000` past 32 levels, or past 8 if the body calls itself twice or has very many branches. A long body that does so is refused, and so are most with a handler or `RETURN QUERY` around the call.
