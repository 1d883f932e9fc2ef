# How windows are kept current

Topic: Tables and windows

## Problem

A node holds 30,000 windows for 12,500 users, and no state may be shared between users. The SQL is
ordinary: joins, correlated subqueries, limits inside subqueries, policies that read other tables.
Most windows show ten rows of a table with millions.

## Options

Only the last was built, so the first three have reasons and no numbers.

1. **A dataflow graph for each window, with both sides of each join materialised.** A top-10 with a
   join would hold whole tables for each user.
2. **Stateless delta queries against the store, at the old and the new position.** It holds nothing,
   but every change to a policy's subquery evaluates each affected row twice, and the order of old and
   new reads in a many-way join is a known source of double counting.
3. **Invalidate and run again.** Simple, and its cost follows the size of the result, not of the change.
4. **Correlated cells, pulled on demand.** Every join and subquery is a small plan run for one list of
   arguments, cached while something reads it. A commit marks, and then the windows pull. Only the
   new state is ever evaluated, and the old one is remembered.

With 4, ten operators cover all of the SQL, because the planner expresses `IN`, `NOT IN`, set
operations, `DISTINCT ON` and lateral joins in terms of them. The property test passed on its first
run. In 400 seeds it found one fault, which was in the planner.

## Decisions inside it

- **A source keeps nothing for hidden rows.** Tracking which row read which cell would make a revoked
  user of a million-row channel hold a million entries. So a change to a policy's cell reads rows
  again. At first that was the whole range, and granting ten rows to a user whose aggregate covered
  100,000 took 60 ms. Now it is the ranges that came or went, and the rows whose columns are the changed
  cell's arguments: 9 to 12 µs in `BenchmarkChangeOfAccess`. We considered a list of cells for each range,
  but that does nothing for a policy that gives no ranges, such as `NOT EXISTS`.
- **An error amid a commit rebuilds the user's windows.** Carrying errors as signed rows through every
  operator is exact, and doubles each of them. Errors are rare and end a subscription anyway.
- **Windows copy the rows that they keep.** They first held the store's own. Once those lay in slabs, one
  kept row would have kept 256 KiB. A read's rows go into blocks of 2 KiB. A pass remembers its last
  copies, so the users whom a change reaches share one.
- **Time is a leaf operator.** A comparison with `now()` becomes a cell that knows when it flips, so
  no dependent needed a timer of its own.

## Wrong guesses

- We guessed 1 to 2 µs of window work for a delivery. The first profile at `slice` showed 11 µs, on a
  busy machine, nearly all of it cache misses: 12,500 users' state does not fit any cache. Binary
  search was the largest part, because each comparison read a cold row. Keeping an eight-byte digest of
  the first sort key beside each row took `sortedRows.search` from 4.0 to 1.2 CPU-seconds in 30 s. The
  two profiles came from different machines, so that ratio is rough.
- We meant to skip updates to unread columns everywhere. A source that skips one holds an older
  version of the row than its neighbour does, and a child that moves between them would then take back
  a row that it was never given. Only private sources skip.

## Making them small

With the store in slabs, windows were most of what the collector marked: 3.4 million objects on a node
at `slice`. They also took 30% of its CPU, nearly all in cache misses. Three things accounted for that.

| Found | Change |
|---|---|
| A top-10 kept the same rows in three sorted lists: source, limit and result. | A *page* is two lists of bits over its source. |
| Over half of the copied rows were there only to be counted. | An aggregate on a scan holds no rows. It judges a change's old row again. |
| A cell for one customer or one membership was about 17 objects. | A *leaf* is one, with its route and first link inside it, and holds only its result. |

What follows from the plan alone moved into a recipe that all users share.

`go test ./internal/live/window -run - -bench Share -benchtime 1x` has 12,500 users and 30,000 windows of
Tallyhouse. Old and new ran alternately, three times, with `GOMAXPROCS=4` on a busy 32-core virtual machine.

| | before | after |
|---|---|---|
| live objects for each window | 110 | 24 |
| live bytes for each window | 11,000 | 4,600 |
| µs of collector for each window | 8.3, 9.8, 11.3 | 5.4, 5.8, 5.1 |
| bytes allocated to open one | 15,100 | 7,000 |
| µs to open one | 44, 52, 54 | 36, 40, 43 |
| µs for a delivery of an ordinary commit | 3.6, 5.5, 5.6 | 2.6, 2.7, 2.5 |
| bytes allocated for it | 129 | 63 |
| µs for a delivery of a 24,000-row commit | 12.6, 16.4, 15.5 | 7.1, 6.8, 7.2 |

On a real node, one profile of 40 s each, `Advance` went from 15.0 to 8.9 CPU-seconds. The store and the
gateway changed between the two as well.

The collector's time fell by far less than the objects did. We had counted objects, but it follows
pointers, and a leaf has nearly as many as the objects that it replaced.

Routing did not get cheaper on a real node: 3.5 CPU-seconds before and 3.9 after, which is within the
noise. A Bloom filter in front of the routes' map took the map from 1.4 s to 0.5 s, but the filter then
missed the cache itself, for 0.7 s. Reading ahead for a whole batch of commits moved the time and saved
none, so we removed it. Reading ahead within one source gained 7% and 20% in one pair of runs of the two
kinds of commit, and stayed.

## A commit's cost follows what it changes

`go test ./internal/live/window -run - -bench IdleWindows -benchtime 4000x`, three runs on the same machine.
Each commit changes one result. The figures are nanoseconds a commit, from least to most.

| Route | 1,000 users | 10,000 users |
|---|---|---|
| equality | 585 to 605 | 498 to 801 |
| `IN` list | 697 to 885 | 502 to 759 |
| `OR` | 581 to 706 | 743 to 1,079 |
| range | 539 to 794 | 487 to 636 |
| a limit's boundary | 770 to 858 | 580 to 907 |
| join | 1,510 to 1,887 | 1,117 to 1,793 |
| implied by the policy alone | 748 to 982 | 838 to 1,064 |

An earlier single run had 1,874 for `OR` at 10,000 users.

## Known weak spots

- A join builds the old joined row again only to take it back. It is a quarter of a bulk commit's work.
- A policy whose changed subquery takes no plain column still reads all its rows again. For scans with a limit, see `what-windows-keep.md`.
- A lookup into a subquery that could not take its key wakes every key's cell on each change.

## What a window keeps, and what costs more than its change

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

A scan applies subqueries itself, and also a join that only tests its rows, so it holds no row that they reject. Once it has 16 such
cells, the cheap ones become traces of about 200 bytes. If they ask whether a row is shared with the user, and the user has few shares,
one list of those takes their place. A policy's test that a row's parent is visible is skipped if the query came from that parent. A key that a subquery brings adds one range and one route, and only its rows
are read, as far as the limit had come. Where aggregates read one table of a join, that table is grouped first. A ranking
of those groups then joins only the first few.

Three things cost more than their change:

- When a subquery of a scan's policy or filter changes, the rows that it can bear on are read again. That is all of the
  scan's rows if the subquery takes none of its columns and gives it no keys, or if many of its traces depended on it.
- A window function is computed again for each touched partition, apart from [some common forms](../docs/reference/sql.md#window-functions).
- After an error amid a commit, the user's windows are computed afresh. Only a query that also fails then is ended.

Windows copy the rows that they keep, since the store's lie in large slabs, and leave out wide cells that nothing reads. A user is charged for the
rows that its queries use, and never for hidden rows or for a policy's work. The node counts what is
really held, and [refuses work](../docs/reference/sql.md#when-a-node-is-full) when it is full.

## Rare cases, as of 0.4.0

- If the database's clock is set back by more than a second, the time follows, and all results are computed afresh.
