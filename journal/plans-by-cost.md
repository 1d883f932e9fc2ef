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

NUMBERS
