# Keeping WITH RECURSIVE live

Topic: SQL and plans

## The problem

Folders, teams and threads are trees, and their policies walk them. One refused policy made its table useless. A revoked share deep
in a tree must remove rows at that commit, at the cost of those rows, and a cycle must neither hang a node nor keep rows alive.

## The operator

PostgreSQL allows one reference to the recursion, outside subqueries, aggregates and the padded side of a join. So the recursive term is
nearly always a subquery of one row, and a cell already keeps such a thing current. The few terms that are not, such as a `LIMIT` over the last round, are refused.

| option | verdict |
|---|---|
| Run the recursion again after any change to what it read | Simple, and a commit costs the tree. Not built. |
| Count each row's derivations | Wrong under `UNION`: rows in a cycle support each other after the cycle is cut off. |
| Delete and derive again | Right, but it forgets depths. The limit on depth and the order by depth must come out alike on a node that starts afresh. Not built. |
| **One join for each depth, applied in order** | Chosen. A depth reads only those before it, and `UNION` shows a row at the least depth where it is seen. |

The price is that a subtree which moves to another depth is handled row by row, though no table is read again.

## Where the cost really was

The operator was right on its first run and cheap, and the policies were still slow. The figures are rows looked at by one commit, as the windows count them,
for `SELECT count(*) FROM docs` over 8,000 folders and 24,000 documents, of which the user sees a sixth. Each commit changes a few of those or none.

| policy | commit | at first | now |
|---|---|---|---|
| `folder_id IN (SELECT below())` | a new folder | 86,832 | 12 |
| | a new share | 86,839 | 24 |
| `above(folder_id)`, which walks up | a new share | 24,070 | 41 |
| | a hidden folder moves | 451,658 | 0 |
| the same as a PL/pgSQL loop | a new share | 481,953 | 26 |

- **A list had a cell for each value asked.** Those became traces that all depended on the list, so any change to it read the whole table again. A scan now reads the
  list's own cell, and takes the values to judge again from its delta. That also serves `IN` over a `GROUP BY` or a `LIMIT`.
- **A walk up gives no keys.** Each user read every row and walked from every folder. Sharing the steps' cells saved the reads and not the walks. So lowering turns the walk around:
  it computes, from what the user has, the values from which the walk would succeed. If no condition had to be left out, that replaces the walk. Otherwise it only supplies keys.
  Both forms are among the plans, since a user who has 100,000 folders and opens one is better off walking up. Turning alone made things worse, 133,307 for a new share, until lists were fixed.
- **A bound on depth** is what careful authors add, and at first it made the turn inexact. The walk down now counts its steps too.
- **A loop that climbs** is restated as a recursion, and then turned like any other.

## Limits

A policy's work is excused from the user's limits, so that hidden rows cannot be counted. A cycle under `UNION ALL` would then run for a minute and be retried.
So each recursion has bounds of its own, 10,000 levels and 64 MiB, which are the same in the plain executor. PostgreSQL computes a recursion lazily, and so answers
`LIMIT 10` over an endless one. We fail there, with advice.

## Hidden rows

The work above predates the [rule on hidden rows](../docs/reference/sql.md#privileges-and-row-security). Holding it to that found these:

- **The bounds are an oracle.** Only a limit ends `SELECT 1 UNION ALL TABLE w`, so the planner took it for unable to fail. But 10,000 levels take milliseconds.
  As an argument of a definer's function it told which branch the body reached. A definer's set function that holds a loop or a recursion is now sealed, and such an
  argument is computed first. `TestEndlessWorkTellsNothingOfWithheldRows` has the cases. A policy's helpers are not sealed, since no user writes their conditions.
- **Turning a walk lifts barriers.** That is kept for policies. In a subscriber's own condition, a walk behind a view or a definer's function gives no keys.
- A step can move a value to another column, so one column that the user may not read makes all of a recursion's columns secret for the order of ties.

A list's test assumes that its subquery uses the row for nothing but the key, and that the list's cell is never replaced by a trace, which keeps only a first row.
Without the test, a new folder among 2,000 looked at 19,000 to 61,000 rows in `TestAChangeToATreeCostsWhatItChanges`. With it, each commit there looks at fewer than 400.

## Rare cases, as of 0.4.0

- Refused are the recursive reference inside an inner `WITH`, a column of `SEARCH` or `CYCLE` inside the recursive term, and   sorting by `SEARCH DEPTH FIRST` over an enum.
