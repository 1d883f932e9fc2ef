# Plans by cost: measure them instead of estimating

Topic: SQL and plans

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

## The rules, as built

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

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

## Planning and the contest of plans, as built

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

Planning records every name and role that it looks up, found or not. A migration plans again only the
subscriptions that looked up something that it changed. A call also records each overload that its arguments may fit, so a new one need not put all uses of its name in doubt. A catalog can also carry a *doubt*: names and roles
that may not be the database's at that position. A subscription that looked up one of them is *parked*, as is
one whose table is being copied again. It has no window, and is reset at the first commit where that ends.

Joins and subqueries are all correlated: the inner side is a small plan of its own, run for the
values that an outer row passes to it. Each scan lists its *probes*, the equalities and ranges that
its rows must meet. They come from the query, from the policy, and from the rows of a membership
table or a joined one.

A scan can add *derived columns* to its rows, such as `lower(email)` or the sort key of collated text.
They are probed, sorted by, indexed and routed on like the table's own. One that can fail comes with
a second that says whether it does, so that such a row is still read and raises its error.

### Choosing a plan

Wherever planning has to guess, it notes a question: which table drives a join, whether a subquery, a joined
table or a side of an `OR` gives a scan its keys, and which policy goes first. Planning again with other answers
gives up to 11 *alternatives*, which are made when a window first needs them. All break ties as the first plan does, so
nodes that choose differently still hold the same result.

No estimate can say how far a walk must go before a filter and a policy have passed twenty rows, so plans are measured.
A cost is the rows looked at, plus one for each 16 bytes kept.

1. A window starts on the *favourite*, the plan that last won for the same parameters. Up to a cost of 3,072 that is all.
2. Past that, the others run beside it as coroutines, each in a scratch set and up to half of what the favourite has cost so far.
   The store counts a range in its index before it reads it, so a plan that starts with a large range waits there for nothing.
3. If one finishes, the window is computed by that. Otherwise the favourite goes on, and repeats no work.
4. A window that doubles in size, or does much work that changes nothing, holds the same contest after a commit, at that position.

Costs include hidden rows, so a query fails only if every plan fails. At a user's limit on memory, each window counts for its lightest plan.
