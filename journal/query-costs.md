# What each query costs

## The problem

An operator whose node is busy needs to know which query to fix. A profile names Go functions, and all queries
run the same ones. At the peak a node applies a commit to some 40,000 users a second, in a few microseconds
each, so the accounting has tens of nanoseconds to spend.

## Options

| Option | Why not |
|---|---|
| Read the clock around each window's work | Timing every share costs 75 ns and two allocations before the first window, and two clock reads and a lock for each. |
| Count the rows that a window examines | It needs no clock, but one row under a regular expression costs a thousand others. Gathering the counts means walking windows that the shards own, or an atomic add on a line that all shards share. |
| Split a share's time among the results that changed | The costliest query is often one whose result does not change. `TestWorkIsChargedToTheQueryThatCausedIt` has such a query. |
| Time one share in 256 | At the demo's 20 transactions/s, a query would show nothing for minutes. |
| **Time about 256 shares a second** | Chosen. The rate follows the load by powers of two. |

First results are always timed, since they take far longer than two clock reads.

## Measured

`go test ./internal/live/engine -bench Accounting`, three runs on a busy 32-core machine, with a set that has no work:

| | ns a share |
|---|---|
| no accounting | 13.8 to 14.8 |
| sampled | 20.3 to 21.3, with no allocation |
| every share timed | 88 to 93 |

Under Tallyhouse at size `small`, the sampled deliveries of all queries added up to 11,256 a second, and the exact
counter gave 11,323. That is one reading, and the two cover different spans: a minute and 10 seconds.

## What it gets wrong

- The time is wall time, so a thread that the kernel puts aside is charged for the wait. Waiting for a turn or an index is left out.
- A rare, costly commit is missed or counted many times over. The mean is right, and a single minute may not be.
- Queries are named by their tokens with literals taken out, not by their plans. That keeps values off the dashboard,
  and merges queries that differ in a literal whose cost differs much.

## Literals, `EXECUTE`, long helpers and your own types

One run of `bench-features` with 400,000 rows and 40 users, on PostgreSQL 18. The database, the node and the clients shared two cores. All figures are milliseconds, and the first row is for comparison.

| feature | cold | first | update | bulk | resume | primary |
|---|--:|--:|--:|--:|--:|--:|
| 100 rows | 6.0 | 5.9 | 1.9 | 14.7 | 1.1 | 0.4 |
| 100 rows, by a literal | 5.7 | 6.2 | 2.2 | 16.4 | 1.3 | 0.4 |
| RANGE with an offset | 7.6 | 5.7 | 2.2 | 16.2 | 1.9 | 0.5 |
| policy: EXECUTE | 6.8 | 5.4 | 2.2 | 14.9 | 1.2 | 15,547 |
| policy: long helper | 636 | 6.3 | 2.1 | 15.3 | 1.4 | 0.8 |
| own type, top 20 by a field | 46.8 | 46.4 | 2.5 | 16.0 | 42.8 | 14.4 |
| own aggregate | 7.3 | 5.8 | 2.4 | 18.2 | 1.6 | 0.6 |
| addresses in a network | 22.3 | 5.5 | 2.3 | 16.9 | 1.4 | 12.9 |

Two gaps are open. A text under a long helper takes half a second to plan, at 20,000 rows too, since it is [planned compactly](compact-plans.md) only once the usual way has used up its budget.
And an order by a composite value's field grows with the group: its first result took 7.0 ms at 20,000 rows.

## Each feature as last timed

This is the detail that the manual leaves out, as it stood at commit 09c8dded.

These figures are from before 0.2.0, at commit 5b3f869 or earlier. A first result now also waits for a heartbeat, which takes some milliseconds: see [what the fixes cost](earlier-figures.md#the-cost-of-020).

Each size below is one run on a 32-core AMD EPYC virtual machine that other work shared (load average 2 to 22). The
database, the node and the clients were all on it, without TLS. All figures are milliseconds.

| column | meaning |
|---|---|
| cold | The first user's first result, which may include building an index |
| first | The median first result of the later half of the users |
| update | From a commit that changes one user's result until every user has passed it; the median of 10 |
| bulk | The same for a commit that changes 1,000 rows |
| resume | From reconnecting until a user has 10 missed commits; the median of 3 |
| primary | One run of the query on the database, as that user. It has only the schema's indexes |

The source is PostgreSQL 18. The first column is at 20,000 rows, and the others at 2 million, where a group has 100,000.
No query was refused or reset. With the stand-in the figures are alike, except that a bulk takes about 6 ms.

| feature | first, small | cold | first | update | bulk | resume | primary |
|---|--:|--:|--:|--:|--:|--:|--:|
| by key | 0.3 | 0.3 | 0.2 | 1.8 | 18 | 1.0 | 0.3 |
| 100 rows | 0.3 | 0.9 | 0.3 | 1.9 | 19 | 1.2 | 0.5 |
| 1,000 rows | 1.0 | 3.0 | 1.4 | 2.2 | 17 | 2.2 | 1.6 |
| top 20, indexed | 0.2 | 0.8 | 0.2 | 1.7 | 16 | 1.1 | 0.3 |
| top 20, not indexed | 0.7 | 128 | 0.3 | 2.1 | 16 | 1.3 | 142 |
| top 20 at offset 500 | 0.5 | 1.5 | 0.4 | 1.8 | 18 | 1.6 | 0.7 |
| top 20 by collated text | 3.6 | 371 | 0.4 | 2.0 | 19 | 1.1 | 129 |
| page of collated text | 0.5 | 1.3 | 0.4 | 1.9 | 19 | 1.3 | 86 |
| top 20 by enum | 1.3 | 127 | 0.3 | 2.0 | 18 | 1.2 | 123 |
| top 20 by lower() | 4.2 | 323 | 406 | 2.1 | 20 | 424 | 186 |
| top 20 by coalesce() | 1.2 | 103 | 0.3 | 2.2 | 16 | 1.2 | 124 |
| top 20 by arithmetic | 1.6 | 200 | 0.2 | 1.9 | 22 | 1.0 | 167 |
| LIKE with a prefix | 0.3 | 261 | 0.2 | 3.2 | 23 | 1.2 | 130 |
| ILIKE with a prefix | 0.2 | 290 | 0.3 | 1.9 | 20 | 1.0 | 182 |
| LIKE in a group | 0.7 | 42 | 48 | 2.1 | 20 | 41 | 64 |
| lower() = | 0.3 | 295 | 0.1 | 1.9 | 15 | 1.1 | 128 |
| IS NULL | 0.5 | 29 | 0.3 | 2.5 | 17 | 1.2 | 65 |
| jsonb field = | 0.2 | 259 | 0.3 | 2.5 | 19 | 1.1 | 158 |
| array contains | 3.9 | 627 | 4.8 | 1.9 | 16 | 4.6 | 169 |
| OR | 0.3 | 180 | 0.3 | 1.8 | 16 | 1.1 | 97 |
| IN list | 0.5 | 1.6 | 0.3 | 1.7 | 16 | 1.3 | 1.0 |
| since now() | 0.3 | 1.3 | 0.2 | 1.7 | 16 | 1.0 | 0.4 |
| join | 0.4 | 1.1 | 0.3 | 1.8 | 15 | 1.2 | 0.6 |
| nested JSON | 0.5 | 1.0 | 0.3 | 1.9 | 15 | 1.1 | 0.6 |
| EXISTS | 0.6 | 1.1 | 0.4 | 1.6 | 15 | 1.3 | 0.5 |
| NOT EXISTS | 0.7 | 1.3 | 0.6 | 2.0 | 16 | 1.5 | 210 |
| NOT IN | 0.7 | 1.5 | 0.6 | 1.7 | 15 | 1.5 | 25,889 |
| IN a subquery | 0.7 | 1.4 | 0.3 | 1.7 | 14 | 1.0 | 0.5 |
| join, filter on the other | 0.3 | 1.0 | 0.1 | 1.7 | 13 | 0.8 | 66 |
| join, OR across tables | 0.6 | 191 | 0.4 | 1.8 | 14 | 2.2 | 373 |
| join, count for each | 0.4 | 1.6 | 0.2 | 1.6 | 14 | 1.0 | 208 |
| join to a grouped view | 0.5 | 1.3 | 0.3 | 1.8 | 14 | 1.1 | 318 |
| join with DISTINCT | 0.8 | 1.6 | 0.5 | 1.8 | 15 | 1.3 | 0.7 |
| UNION ALL, top 20 | 0.3 | 0.7 | 0.3 | 1.9 | 15 | 1.0 | 160 |
| CTE | 0.3 | 0.9 | 0.2 | 1.8 | 13 | 1.0 | 109 |
| optional filters | 0.4 | 1.0 | 0.2 | 1.9 | 14 | 1.0 | 0.3 |
| coalesce filter | 0.3 | 0.7 | 0.2 | 1.8 | 15 | 1.2 | 0.3 |
| not distinct | 0.3 | 0.7 | 0.2 | 1.7 | 15 | 1.0 | 78 |
| row IN | 0.3 | 1.4 | 0.2 | 1.7 | 14 | 1.0 | 0.3 |
| numeric param | 0.3 | 253 | 0.2 | 1.8 | 12 | 1.0 | 105 |
| date param | 0.2 | 236 | 0.1 | 2.0 | 14 | 1.3 | 286 |
| jsonb contains | 14 | 925 | 963 | 1.4 | 15 | 865 | 160 |
| any column | 3.4 | 4.1 | 3.9 | 1.9 | 15 | 4.5 | 143 |
| 10,000 rows | 6.8 | 6.3 | 5.9 | 2.1 | 21 | 3.9 | 5.9 |
| 1,000 keys | 2.7 | 2.7 | 2.6 | 1.9 | 16 | 2.9 | 1.5 |
| UNION | 0.5 | 214 | 0.3 | 1.8 | 16 | 1.1 | 100 |
| count and sum | 0.7 | 42 | 39 | 1.8 | 14 | 40 | 56 |
| min and max | 0.3 | 0.9 | 0.2 | 1.7 | 14 | 1.0 | 0.3 |
| GROUP BY | 1.2 | 43 | 42 | 1.8 | 15 | 44 | 61 |
| DISTINCT ON | 1.0 | 105 | 78 | 1.6 | 14 | 83 | 90 |
| top 3 of each, LATERAL | 0.4 | 1.0 | 0.3 | 1.8 | 14 | 1.0 | 0.3 |
| top 3 of each, row_number() | 1.3 | 84 | 100 | 1.9 | 16 | 115 | 94 |
| top 20 with rank() | 0.6 | 121 | 0.4 | 2.4 | 20 | 1.2 | 132 |
| top 20 with a total | 0.6 | 39 | 38 | 1.7 | 18 | 39 | 96 |
| policy: owner | 0.3 | 1.4 | 0.3 | 1.8 | 20 | 1.3 | 0.5 |
| policy: claim | 0.3 | 1.3 | 0.2 | 2.2 | 16 | 1.1 | 1,211 |
| policy: IN | 0.3 | 1.2 | 0.3 | 1.9 | 15 | 1.1 | 220 |
| policy: EXISTS | 0.3 | 1.3 | 0.3 | 1.9 | 15 | 1.3 | 221 |
| policy: definer | 0.3 | 1.2 | 0.3 | 2.0 | 18 | 1.2 | 9,949 |
| policy: plpgsql | 0.3 | 1.4 | 0.3 | 2.5 | 17 | 1.4 | 9,810 |
| policy: either of three | 0.5 | 1.9 | 0.3 | 2.0 | 15 | 1.1 | 2,178 |
| policy: two joins | 0.3 | 1.6 | 0.2 | 1.9 | 15 | 1.0 | 203 |
| revoke, top 20 | 0.3 | 1.4 | 0.2 | 2.0 | 15 | 1.5 | 225 |
| revoke, totals | 0.7 | 72 | 62 | 47 | 15 | 560 | 227 |
| grant 10 rows, totals | 0.8 | 80 | 67 | 2.2 | 15 | 67 | 236 |

What is still slow, for a first result and for a resume alike:

- `@>` has no probe. It reads until the limit is met, or else its whole range. So does a pattern that starts with `%`, until it has [an index](../docs/reference/search.md#cost).
- Aggregates, `DISTINCT ON` and a rank within partitions read their whole range once for each user. `LATERAL` with a
  `LIMIT` gives the first of each group without that.
- *Top 20 by lower()* got no index in time at 2 million rows. A collated key takes over 100 bytes here, and a node's own
  indexes may take 256 MiB and half the size of the rows. Without one, a limit also reads its range again whenever it runs short.
- Revoking or granting a range costs all of its rows.

The users watch *policy: IN*. A migration is timed from its commit until its table's results have followed. Eight more users
run the expensive queries, over and over: a quadratic join, a regular expression, a sort by a hash, and 100 million generated rows.
After a restart the clients are still waiting out their own back-off when the node is ready.

| event | PostgreSQL, 20,000 rows | 2 million | stand-in, 20,000 rows | 2 million |
|---|--:|--:|--:|--:|
| first copy | 259 | 5,007 | 150 | 3,614 |
| update on an idle node, median | 2.0 | 2.2 | 1.6 | 1.6 |
| update on an idle node, longest | 7.4 | 3.7 | 16 | 4.3 |
| update beside expensive queries, median | 2.2 | 2.7 | 2.5 | 1.8 |
| update beside expensive queries, longest | 43 | 30 | 21 | 25 |
| first result beside expensive queries, longest | 2.9 | 2.2 | 5.2 | 8.8 |
| restart, until ready | 439 | 1,594 | 294 | 2,063 |
| restart, until all users are back | 1,185 | 2,702 | 1,057 | 3,773 |
| migration: add a column | 12 | 11 | 5.0 | 6.3 |
| migration: drop a column | 7.4 | 11 | 6.4 | 6.0 |
| migration: create an index | 11 | 36 | 7.1 | 3.9 |
| migration: change the policy | 7.3 | 7.9 | 7.4 | 16 |
| migration: rewrite the table, other tables | 30 | 39 | 69 | 4,883 |
| migration: rewrite the table, that table | 326 | 27,462 | 69 | 4,883 |

On PostgreSQL [a rewritten table](../docs/guide/migrations.md#copying-a-table) is copied while the others go on. The stand-in sends it through its log.
