# Bounding what a query costs

Topic: Latency and load

## Problem

Each function bounded one call, and windows counted rows. We took that to be enough. `TestBadInputDelaysNobodyElse` showed that it was not, on a node with `GOMAXPROCS=2` and a table of 50,000 rows. The machine was busy throughout.

| input | what happened |
|---|---|
| 1,000 columns or constants of `repeat(…)`, or `string_agg` of long values | The node died at the 14 GB of address space that the run allowed. |
| `md5(repeat(…))`, a regular expression, `LIKE`, a power, a long array or a long `IN` list on each row | No answer in 15 s. One held up another user's first result for 6.6 s. |
| a cross join, or a long `generate_series` | An error after 2 s, but another user's steps waited up to 787 ms. |
| 611 short texts that each make a large plan | The node grew to 1,145 MiB, as all stayed in the cache. |
| 4,000 literals such as `1e131000` | Each plan took a second, and held 131 kB for each literal. |

## Options

1. **Count work by bytes.** It gives the same verdict on every node. But a hash and a regular expression differ by orders of magnitude for each byte, and a logarithm of a short number is slow too. Each function would need a cost model, and one that was forgotten would be a hole. It was not built.
2. **A deadline on the wall clock.** A query that only waits for its turn, or whose process is paused, would fail.
3. **Time at work.** Expressions count bytes only to decide when to read the clock. Pauses are left out, and one gap counts for at most a twentieth of the limit.

`plan.Meter` is the third. It also counts the bytes of the values that are held at once, and gives up the runner's turn each millisecond. Its error sticks, because expressions defer errors and a join must not go on with a failed key. The price is that a query near the limit may pass on one node and fail on a slower one.

Aggregates' inputs, and the arguments of subqueries and windows, now count towards the user's memory. Large plans have a small cache of their own, and a literal's value counts as planning steps.

The stalled steps had another cause. `append` copied a buffer of some hundred megabytes in one go, which the runtime cannot interrupt. Copying in chunks took the longest wait of those inputs from 787 ms to 45 ms, though the machine was also less busy by then.

## Result

With all 51 inputs, on two cores, the other user missed no step. It waited at most 77 ms for a step and 127 ms for a first result. The node peaked at 933 MiB. With all cores and a limit of 1 s, the figures were 34 ms, 32 ms and 936 MiB. That is one run, at a load average of about 60 on 32 cores.

Two cores have one turn, and two pieces of work used to keep it. A first result waited 372 to 659 ms for a counted cross join, and 374 to 483 ms for slow constants. We blamed the join on filling a cell, and pausing there changed nothing. A stack at each long turn showed the chunked copy above, which yielded to the runtime but kept the turn. Both now give it up. Planning still keeps it, which is the 127 ms.

25 inputs fail within 100 ms. Those that only burn time fail at the limit of 5 s. One that turns costly at a commit takes twice that, since the user's windows are then computed afresh.

## Memory across users and commits

The limits were for each user, and for one start or one commit. Six users who each sent a cross join at once took the node to 3,256 MiB, and a first result then waited 737 ms.

We could have walked a user's state now and then, which cannot drift but stalls on a large user. Instead each operator reports the rows that flow into what it keeps. For seven kinds of query the count is within a sixth of the heap, and a test fails at a factor of two.

One bound would have let a few large users lock out all the small ones, so refusals come in steps, large users first. Work in progress has a tighter bound, because it takes about three times its size until it is collected. Twelve cross joins at once took a node to 4,614 MiB without the bound and 1,283 MiB with it. Another user's first result waited 122 ms and 62 ms, and the last of the twelve got its error after 3.5 s and 15 s. Each was one run.

## Hidden rows and limits

Hidden rows counted as rows looked at, so a query that was tuned to a limit could tell that they existed. Not counting them closed only one of five ways:

| Way | Closed by |
|---|---|
| the count of rows, and the time | excusing a scan's work until a row has passed the policy |
| the memory of a policy's cells | counting it only for the node |
| a query that repeats the policy's subquery finds a hidden row's cell ready | separate cells for policies and queries |
| a common parent is tried only over few rows, hidden ones included, and a child was cheaper | charging a window for the rows that it uses, whoever holds them |
| a hidden row can make a scan read again | excusing that whole read |

The test searches for the least limit at which queries start, with and without hidden rows. It found the last 128 bytes: a child has no route.

A scan's conditions go before its policy, so excusing them let a nested scan of visible rows run for ever. Checking the policy first would make a cell for every row that a search rejects. So only a start whose whole work has passed a limit is repeated that way.

## Left

- A refusal for lack of room or after a minute's work depends on hidden rows, as time does. A policy that needs a cell for each of millions of hidden rows is refused for good. Watching the policy's whole tables in place of those cells would avoid that.
- Rows that the store rejects without an index are never counted on a table with a policy. Nor is a scan's condition that turns costly at a commit, until the minute is up.
- A short cut can spare a user rows that it would have been charged for looking at, and hidden rows can decide whether it is taken. Those rows must be near the limit of 20 million for that to show.

Fuzzing all 27 targets for 15 s each found one fault: a stored `real` whose bits no float32 has made printing loop for ever. Rows from a disk or a peer are now checked for it.

## Hidden rows and the limits

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

Rows that a policy hides count towards none of these limits, and nor does what the policy itself reads
or computes. To be sure of that, a query that passes the last limit may be run again, so its error can
take twice as long, and a few times as long if it has other [plans](../docs/reference/sql.md#plans) to try. Hidden rows can decide which plan
is cheapest, so at the limit on memory a query counts for its lightest plan. They can still [move that limit](../docs/reference/limits.md) for slow queries, and for those that share a lookup.
Hidden rows do take time, at the lowest priority. So, as on PostgreSQL, a user who
can send any SQL can learn about them with a clock. A clock can also tell that someone on the node has lately asked
for the same [total](../docs/reference/sql.md#totals-over-many-rows).
