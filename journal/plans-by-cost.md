# Plans by cost: measure them instead of estimating

## The problem

The [first planner](planner.md) rated probes from the schema, so that every node made the same plan. On an issue
tracker of a million rows, with one organisation holding a third, that fell off cliffs:

- `comments JOIN issues JOIN profiles … LIMIT 20` took its keys from a cross product: 99 ms and 19 MiB a subscriber.
- The last 20 comments of an organisation took 48,980 issue ids as keys, and never walked the index on the sort column.
- A redundant `org_id = $1` counted as selective, and took a query from 44 KiB to 21 MiB.
- Renaming a policy could change a cost 200 times.

The first was a plain fault, and was fixed by keeping only the tables that narrow the key. The others have no answer in
the schema. The walk that costs a big tenant 60 rows costs a small one the whole table.

## Options

**More rules.** `speculate` was one: two probes, and guards that counted a subquery's keys. It covered one shape, had
two constants, and kept the counting cell alive. It is deleted.

**Counts and a cost model.** An index counts a range in a few steps, which settles where an unlimited join starts. It
says nothing of how far a walk must go before a filter, a join and a policy have passed twenty rows, and that is the
choice that matters under a `LIMIT`. A model would also have to know what a cell, a trace or a shared total costs, and
all three were changing that same hour. Not built.

**A choice at each node of the plan.** Choices would combine freely, and could differ from one cell to the next. But pages,
inheritance and streaming all look at the plan's shape, and a change of plan would need a diff inside every operator. Not built.

**Whole plans, tried with growing allowances.** Built first (d2ff7ad). Each plan was run until it passed an allowance, and started again
with four times as much. It chose well, but repeated work: a first opening of a total took 94,873 rows where the
generated test's bound was 26,776, and three sorts of `first` check that had passed now failed.

**Whole plans, run in step.** Chosen. The rivals are coroutines with a set and a pass of their own, so they stop at any row
and go on later, and the favourite never starts again unless it loses. The same opening took 36,576 rows. Counting came back
as an economy: the store announces a range's size before it reads it, and a rival waits until the favourite has cost twice that.

## Wrong guesses

- I first let the favourite's lead grow with each win, until a rival had to be six times cheaper and the unproven ones shared
  two allowances. A plan that suited the last user then stuck to the next: the generated test had spellings at up to 7.8 times its bound.
  Now rivals get less only while the favourite costs what it won with before.
- With 32 bytes counting as one row, a search of 1,000 colleagues kept 260 KiB of keys though a walk needed 38. The targets equate
  256 KiB with 5 ms, which is nearer to 16 bytes a row. That, and testing a `LIKE` before a policy that runs a subquery for each row, moved it.
- I meant to measure rivals in the user's own set. They would have found the favourite's cells there, looked cheaper than they are,
  and won by turns.
- Making all alternatives with the first plan took five times the planning steps or more (`valuable`: 9,434 against 1,814). An
  application that writes its values into the text would pay that for each subscription. They are now made on first need. For that an
  alternative's further arguments are computed from the first plan's, since a window no longer has the claims.
- A join's order decided how its ties were broken. Now the schema's order always does, whichever order is run, and
  an item that would break its own ties differently pins the join's order.

## Hidden rows

A plan's cost includes hidden rows, or a small tenant would walk everyone's comments for free. So the choice must not reach a verdict.
If a plan's error ended the query, a user could place a failing row and count the hidden ones before it. So a query fails only if all its
plans do. Two things remain. Failing plans share the limit on time, or one query could take it twelve times. And the plan decides how many
rows a window holds, which counts towards the limit for a user's *other* queries. Closing that needs a way to move a window while another opens.

## Numbers

All on 32 cores that other work kept at a load of 30 to 120, so times are rough. Bytes and rows are counts.

The issue tracker on PostgreSQL 18, with one node. "Before" is the released commit with 200 subscribers, on a quieter machine. "After" is d2ff7ad,
which had the choice of plans and none of the other work on windows, with 30 subscribers.

| query | before: open, memory | after |
|---|---|---|
| `project_comments` | 99 ms, 19,894 KiB | 2.2 ms, 117 KiB |
| `org_comments` | 99 ms, 11,856 KiB | 0.7 ms, 29 KiB |
| `involving_me` | 37 ms, 18,221 KiB | 1.3 ms, 41 KiB |
| `documents` | 3.5 ms, 1,511 KiB | 2.1 ms, 20 KiB |

A new issue cost `org_comments` 17 CPU-seconds before, for 120 subscribers, and 1.8 ms after.
With the work on windows and shared totals of the same hour, 30 of the 32 queries were within their bounds, against 23.

Two short runs of `fanlight bench --size large --nodes 1 --duration 20s` with the stand-in, both with nothing wrong in the audit and nobody refused:

| workload | users | tx/s | p50 | p99 | engine cores |
|---|---|---|---|---|---|
| `auction` | 5,817 | 1,500 | 8.3 ms | 42.7 ms | 0.85 |
| `issue_board` | 3,000 | 300 | 2.6 ms | 16.6 ms | 1.36 |

A run of `auction` with all 25,000 users on three nodes had not signed them in after 150 s, and was stopped. The machine's load was over 200, a node got
about one core, and its profile showed ordinary commits and no contests. So that size is not measured.

Tallyhouse, by `BenchmarkShare` before and after, three runs of each side by side:

| | before | after |
|---|---|---|
| opening a window, µs | 52, 48, 62 | 58, 53, 54 |
| a delivery of ordinary commits, µs | 6.7, 3.0, 3.1 | 4.9, 2.3, 3.2 |
| a delivery of the bulk commit, µs | 10.5, 7.1, 8.1 | 10.6, 6.5, 8.2 |
| bytes a window | 4,790 | 4,860 |

The times differ by less than the noise. An opening makes 2.8 more allocations.

What is left: in the generated test, 24 of 240 queries still have a spelling beyond its bound, by up to about four times. A rival must be twice as
cheap to win, so two spellings can settle on different plans, and a tenant filter that no policy implies does give a walk that the plain spelling lacks.

## The exact rules of cost

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

`x IS NOT DISTINCT FROM $1`, `$1 IS NULL OR x = $1` and `x = coalesce($1, x)` count as `x = $1` unless `$1` is NULL.
A subquery or a joined table with only a broad condition, such as `id IN (SELECT post_id FROM tags WHERE name = $1)`,
supplies the keys if that is [the cheapest plan](../docs/guide/scaling.md#plans).

Other conditions only filter, such as `<>`, `@>`, regular expressions and a pattern that starts with `%`.
A `LIKE` on a column is tested before a policy that runs a subquery for each row.

`ORDER BY … LIMIT` holds little more than the rows that it returns if the order starts with columns or
simple expressions of one table, in any collation. Any other order holds every matching row. That also goes for a
`GROUP BY` or `DISTINCT` over a join, if the order is by one table's columns and includes its primary key.

A row that `EXISTS`, `IN` or a policy's subquery rejects costs about 200 bytes, to notice when that changes. It costs a few
kilobytes if the subquery reads hundreds of rows or `now()`, or depends on the row only through an expression such as `lower(email)`.

`GROUP BY` over a join holds the groups and not their rows, if the aggregates read one table, which is joined by equalities on
integers, text, UUIDs or booleans. Their arguments must be unable to fail, so `sum(price * quantity)` holds the rows. So does a join inside a view that reads with
its owner's rights, if you add a condition that can fail or reads `now()`. Unless each group comes
from one value of the joined columns, only `count`, `min`, `max`, `bool_and`, `bool_or` and an integer's or `numeric`'s `sum` qualify, without `DISTINCT`.

A node builds the indexes that probes and orders need by itself, up to 12 for a table. Together they may take
256 MiB and half the size of all rows. What a key has beyond 256 bytes counts eight times, and an index that outgrows the budget is dropped. The first
subscriber to need one waits for it, unless its own rows are a small part of the table.

An aggregate over 256 rows or more of one table, also before a join, is [added up once for all users](../docs/internals/architecture.md#shared-work) who ask
with the same parameters. Each further user pays only for the groups, so a tenant's dashboard opens at once, and a bulk
update costs little more than the results that it changes. That holds for `count`, `sum`, `avg`, `min`, `max`, the
variances, the boolean and bit aggregates, and any aggregate with `DISTINCT`. Each user counts the rows alone if:

- an aggregate's argument or a grouping key reads a claim, or a column of an outer query. `WHERE` and `FILTER` may;
- a condition compares a column with a time that moves within a second, as `at > now() - interval '30 days'` does. That also keeps about 1 KiB for
  each row. `current_date - 30` and `date_trunc('hour', now())` are shared, and keep nothing;
- a policy or a view hides rows, and a condition, key or argument uses more than comparisons, `CASE`, `LIKE`, arithmetic and a few cheap functions such as `date_trunc`
  and `->>`, with constants of up to 64 bytes. The time of anything else could tell of a hidden row;
- the query has another aggregate, such as `array_agg`;
- the columns that the policy and such conditions read, the keys and the `DISTINCT` values make nearly as many groups as there are rows.

These are made of a table's columns with `lower`, `upper`, `btrim`, `length`, `->`, `->>`, `#>`, `#>>`, `date_trunc`,
`abs`, `+`, `-`, `*`, `/`, casts, comparisons, `COALESCE` and `CASE`, in about 20 parts at most. They have no parameter, no
claim and no `numeric` arithmetic. Numbers may stand only as a result of `CASE` or `COALESCE`. So `likes - dislikes` is one, and
`abs(x - 7)` is not, since each user might want an index of their own.

Six of a table's 12 indexes may be on such expressions, on enums, on collated text or [for searches](../docs/reference/search.md#cost), with keys of up to 512 bytes on
average. Without an index the answer is the same, and each read goes through all the rows that the other probes leave.

A query has up to 12 plans, and each subscription runs the one that is cheapest for its user and
parameters. The plans differ in the table that a join starts from and the order of the others, in which
subquery, joined table or `OR` narrows a scan, and in which policy is tried first. So you need not arrange a query's
tables, name its policies or leave out a tenant filter to suit Fanlight. There are no statistics to collect.

- A subscription that costs under about a millisecond and 48 KiB keeps the plan that it starts on. Past that, the
  other plans are tried beside it, and one takes over if it costs less than half. Trying them can make the start take a few times as long.
- A live subscription that has doubled in size, or does much work that changes nothing, chooses again. Its client notices nothing.
- All plans give the same rows in the same order, ties included.
- A unique index can make a plan cheaper, but no result depends on one. Only a table's key is taken to mean one row.
- A query fails only if every plan does, or once its first plan has and the failures have used up the limit on time. So a division by zero on a row that is not in the result may go unnoticed, as it may in PostgreSQL.

A query has only one plan if it calls a function that has a `RAISE`, or must sort rows of a table that has no primary key, or limit or number rows whose key the user may not read. A join keeps its order if it
has over 12 tables, or if one is itself a join under a `GROUP BY`, a `UNION` or a window function. Of many independent choices in one query, at most two or three are changed together.

The first plan comes from the schema. It takes a column to be selective if it is
part of a key or a foreign key, is a UUID, is an integer that leads an index, has a name that ends
in `_id` or `Id`, or is compared with a claim or with another table's column.
