# Keeping only what a result needs

Topic: Tables and windows

## Problem

An issue tracker with a million rows, and an organisation of 1,000 people and 50,000 issues, showed three faults of the
design in `windows.md`. The bound that we set is 256 KiB a subscriber, and four times its result.

1. Under a limit, one new key had every subscriber read everything again: 17 CPU-seconds for a commit that changed no result.
2. Each row that a subquery tested kept a cell, with cells below it: 1 to 5 KiB, even if the row was rejected.
3. A `GROUP BY` over a join kept every input row: 6 MiB for a ranking of 20 people.

## Options for tested rows

Only the last was built.

- **Route the subquery's whole table, and follow each change back to its rows.** It keeps nothing, but every comment on the node
  would wake everyone who lists unanswered issues.
- **Turn the subquery into one set, where it has a narrow part of its own,** such as the user's shares. Once plans were chosen by
  cost, that came for free: the set supplies the scan's keys. `documents` fell from 1,823 to 22 KiB, with traces also in place.
  It does nothing for `NOT EXISTS`, or for a policy that asks a parent.
- **Read a key source without its policy.** Keys may be too many, so no result would change. But hidden rows would then decide which
  visible rows meet the user's expressions and limits.
- **Run a filter before a costly policy, and drop its errors.** It would spare `search_people` most of its 305 tests. But the user's own
  expression would run on hidden rows, and its time can tell what they hold.
- **Traces.** A cell is computed by the ordinary operators, and then closed. Its answer and its routes stay. This needs no second
  evaluator and no rule about the subquery's shape.

A trace's routes are exactly those under which the cell would have stayed as it was. Cells that several tested rows share stay open,
and a change to one reads the scan again. We chose that over a link for each trace, which would add half to its size.
Cells are closed in batches of 16, so Tallyhouse, whose policies have a few keys for each user, makes none.

## Keys

Probes only restate a condition, so too many ranges are harmless. A key that comes adds its range, and one that goes is merely
counted. Comparing the old and new lists, as before, would have cost each subscriber a pass over 1,000 keys.

## Groups

Grouping before the join was not enough. The 1,000 groups each still had a cell for a name, and 400 bytes of their own. So groups
drive a limit as a scan does, and lie packed between their changes. We did not split `avg` or sums of floats, whose parts would round
differently, nor move an argument that can fail.

## Numbers

KiB of live heap for each further subscriber, with PostgreSQL 18 and one node. One run each, with 30 to 200 subscribers, on a machine whose
load was three times its cores. The last three columns also have plans by cost.

| Query | Before | Traces and keys | Early groups, smaller routes | All of it |
|---|--:|--:|--:|--:|
| `by_label_id` | 1,544 | 396 | 343 | 264 |
| `by_label_name` | 3,132 | 586 | 546 | 220 |
| `unanswered` | 285 | 73 | | |
| `search_people` | 795 | 400 | 353 | 254 |
| `workload` | 6,322 | 6,392 | 274 | 248 |

The last run of all 32 queries, with 200 subscribers, passed 31. `by_label_id` took 288 KiB there against a bound of 272, and 259 when run alone.
`search_people` had moved to another plan, of 40 KiB.

Someone joining the organisation cost 30 subscribers of `search_people` 140 ms, and now costs 100 of them 3 ms. A new label on an
issue cost 30 subscribers of `by_label_id` 65 ms, and now 100 of them 7 ms, with all their results changed.

## Wrong guesses

- We expected the first traces to meet the bound. They took 450 to 600 bytes. A key repeated the claims and parameters, so a trace now
  has only the bytes that differ from the first. A route carried its shape, so that is now shared, and a route takes 80 bytes for 120.
- In `by_label_name`, all 1,038 traces had the same route, for the label. One that keeps repeating now stands once.
- A list of ranges was a quarter of what was left. It is read only to extend a limit, so it lies packed.
- The first version made one more allocation for each delivery of Tallyhouse, because a closure took the batch. Only
  `BenchmarkShare` showed it.

## What is still costly

- A total under a policy that asks a parent keeps a trace for each parent: 2 MiB for 12,000 of them.
- A group that has the node's totals takes them all again when a key comes.
- Closing cells takes about a sixth of the time of opening such a window.

## What rejected rows, grouped joins and indexes cost

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

A row that `EXISTS`, `IN` or a policy's subquery rejects costs about 200 bytes, to notice when that changes. It costs a few
kilobytes if the subquery reads hundreds of rows or `now()`, or depends on the row only through an expression such as `lower(email)`.

`GROUP BY` over a join holds the groups and not their rows, if the aggregates read one table, which is joined by equalities on
integers, text, UUIDs or booleans. Their arguments must be unable to fail, so `sum(price * quantity)` holds the rows. So does a join inside a view that reads with
its owner's rights, if you add a condition that can fail or reads `now()`. Unless each group comes
from one value of the joined columns, only `count`, `min`, `max`, `bool_and`, `bool_or` and an integer's or `numeric`'s `sum` qualify, without `DISTINCT`.

A node builds the indexes that probes and orders need by itself, up to 12 for a table. Together they may take
256 MiB, or less on a node below 4.4 GiB, and half the size of all rows. What a key has beyond 256 bytes counts eight times, and an index that outgrows the budget is dropped. The first
subscriber to need one waits for it, unless its own rows are a small part of the table.
[`bench-features`](../docs/internals/timings.md) times each kind of query.
