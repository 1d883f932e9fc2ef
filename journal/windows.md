# How windows are kept current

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

## The engine's thresholds

This is the detail that the manual leaves out, as it stood at commit 09c8dded.

Each table's rows lie in slabs of up to 256 KiB, with a chain of versions for each row and B-trees over them. Readers take no
lock, and can read at any commit of the last minute. Almost none of this has pointers for Go's collector to follow.

Only the partitions of a partitioned table are stored. Package `partition` prunes and merges reads of their parent, and lists their changes as its own, so a plan has one scan for them all.

The log in memory has few pointers either. Past its newest few thousand commits, a row there is a place in a list of slabs.

A large transaction is relayed in parts while it runs. Each node looks its rows up as the parts arrive, so little is left to
do when it commits. [A huge one](../docs/operations/cluster.md#huge-transactions) stays on disk, and is written to the tables in slices.

A query's text is planned once for each role and catalog. The role's policies are part of the plan,
below the user's own expressions, limits and aggregates. Parameters, literals and claims are the
plan's arguments, so a plan holds nothing of a user.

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

Costs include hidden rows, so they must decide no verdict: a query fails only if every plan fails.

A window is the live result of one query. Its identity is the security context, the plan and the
arguments. The security context is the role and all claims, except `exp`, `iat`, `nbf` and `jti`
when nothing reads them. All windows of a context form a *set*, and nothing in one set can be
reached from another. Only what lies below the policy is common to all users: the log, the stored
rows, the indexes, the plans and [work that reads no claim](../docs/internals/architecture.md#shared-work).

| Piece | Holds | On a commit |
|---|---|---|
| source | the visible rows of one scan, up to a place in its order | checks each routed row against the filter and the policy |
| cell | the rows of a subquery or of a join's inner side, for one list of arguments | passes its change to the rows that read it |
| trace | what is left of a cell that a scan tested a row with: its answer and its routes | has the cell computed afresh, if a change hits a route |
| limit | a few more rows than it shows | has its source read on, at the same position, when it falls short |
| page | for a plain list, only bits that mark its source's rows | counts bits to find a change's place in the result |
| group | running aggregates, packed if they are many, and none of the rows of a scan that it stands on | adds and takes back |
| clock | the next time at which a comparison with `now()` changes | nothing, until that time |

A commit first marks everything above its changes. Then the marked windows pull. Every expression
sees the state after the whole commit, and the changes are netted before they become edits, so no
half of a transaction is ever computed into a result.

A scan applies subqueries itself, and also a join that only tests its rows, so it holds no row that they reject. Once it has 16 such
cells, the cheap ones become traces of about 200 bytes. A key that a subquery brings adds one range and one route, and only its rows
are read, as far as the limit had come. Where aggregates read one table of a join, that table is grouped first. A ranking
of those groups then joins only the first few.

Three things cost more than their change:

- When a subquery of a scan's policy or filter changes, the rows that it can bear on are read again. That is all of the
  scan's rows if the subquery takes none of its columns and gives it no keys, or if many of its traces depended on it.
- A window function is computed again for each touched partition, apart from [some common forms](../docs/guide/scaling.md#window-functions).
- After an error amid a commit, the user's windows are computed afresh. Only a query that also fails then is ended.

Windows copy the rows that they keep, since the store's lie in large slabs, and leave out wide cells that nothing reads. A user is charged for the
rows that its queries use, and never for hidden rows or for a policy's work. The node counts what is
really held, and [refuses work](../docs/reference/limits.md#when-a-node-is-full) when it is full.

Within a set, equal queries are one window. A window whose conditions imply another's is its
*child*: it takes rows and changes from the parent's source, and is neither matched against the log
nor checked against the policy. A child may have a narrower filter, a smaller limit, a later page,
other columns, or a join or an aggregate on top.

- A parent that arrives later takes over its children, and lives on after its own subscriber leaves.
- Two overlapping windows can get a common parent.
- A parent with a limit serves only children in its order. One without a limit serves any, but an
  aggregate serves only those without a limit, and only up to 4,096 rows.
- A child that would make its parent hold more than about eight rows for each one used moves out.

Up to 64 connections share a set. Anonymous visitors all have one context, and further ones get
further sets. A visitor whose windows take over 100 ms or a 128th of `--max-user-mib` to open moves to a set of those who
asked for exactly the same queries. So do all of a set's visitors once a commit has taken it 250 ms, and each applies that commit on the way.
Once a migration has taken that long, each visitor whose new windows need over 4 ms more moves, while the others stay.

Work that reads no claim is done once for a node. An expression reads none if it takes only the row, literals,
parameters and a time that cannot change within a second, such as `current_date`. One that takes a claim, or a value from another row that the user sees, stays in the user's window.

A *summary* is the partial aggregates of one range of a table. Its rows are split into *totals* by the query's
grouping keys, and by every column that the policy or another such expression reads. So a policy passes all the rows of
a total or none. An aggregate that stands on a large scan asks its policy about each total, and merges those that pass.
A wide commit is then added up once, and each user pays for its verdicts and its own result.

| | |
|---|---|
| Built | By the first user, in that user's turns, in place of its own read. Others wait for it. Commits do not. |
| Kept current | By its users, a piece each, when one needs a later position. Nobody pauses with its lock. |
| Read | At any position since it was built, as far back as its changes are fewer than an eighth of its rows. A resume from before its birth builds it there. Plans of any catalog share it, if their expressions are the same. |
| Not used | For fewer than 256 rows, with more than one total for four rows, for expressions that take over 50 µs a row, or under a policy for any whose time a user could make depend on a hidden row |
| Dropped | A minute after its last user, when its table is reshaped, or when it stops paying or fitting. All together may take an eighth of `--max-windows-mib`, and one a quarter of that. |

A summary is only a cache. Whoever it cannot serve reads the rows, and gets the same result and the same limits.
Sums are exact, so it does not matter how they are split. A total whose rows make an expression fail keeps no
error: a user who may see it reads the rows, and the others ignore it.

A *sieve* does the same for a filter, such as a `LIKE`, during a wide commit. Users with equal conditions on one
range test each change once between them, and each looks only at those that pass.

Each source registers a route for each range that it reads: a hash of the equalities, and an
interval. The interval also holds a limit's boundary, so changes below a top-10 do not wake it. A
change is looked up by its old and its new row, once for each shape of route on its table. Its cost
follows the windows that it reaches, not those that exist.

Where many routes have equal values, a wide commit's changes go into one sorted list, and each route gets a stretch of
it. So routing takes time and memory for rows plus routes. A source with a limit reads its few rows again if it is
offered far more changes than that takes.

While a large transaction is open, the node guesses its changes, and groups them by hash for each shape of route. At the commit a guess counts only if it
equals the real change, and the other changes are added. Routing then looks up hashes, and reads no row.

Each user has a position of their own. Their routes sit in one of the *shards*, of which there is one for every two cores. A shard probes each commit, and leaves
what it finds in the users' *inboxes*. One *pool* of workers drains those: a visit applies all that a user has waiting, and writes it to each socket at once, without blocking.

The fewer users a commit reaches, the sooner they are visited. So a *wide* commit or a hot row holds up only its own users, and one of those goes ahead of the
rest when a narrow commit reaches them too. Users whose last visit took long come last. Those who wait get at least a fifth of the pool's time.

A shard may be ahead of a user who needs a new route. So that user probes the log with it, and seats it in the shard once they have caught up. One whose inbox is full, at 64 commits or more,
does the same for all routes. Routes that are costly to match, as with a hundred different filters on one table, are never seated.

On Linux an idle connection has no goroutine: one starts when a request arrives. The frequent socket calls
bypass Go's scheduler, whose monitor thread would otherwise take a tenth of a node's CPU.

Whatever could hold up others is done by a *runner* of that user's own, which gives up its core while it waits:

| Work | Priority |
|---|---|
| a commit that costs one user more than about a millisecond, or has to wait; a migration that touches one of their queries | first |
| a resume | second |
| a new subscription | third |
| any of these after 2 ms of work, or 25 ms for a resume | last, in slices of 2 ms |

Each of the last three priorities goes first at one turn in eight, so none starves. A user who has had over a quarter of a core, by 100 ms, has
the last priority for all work. Every other turn of that priority goes to the catch-up that is nearest to the present. A late user shares less work, so
with equal turns many could stay late for good. Work that takes memory also [waits for room](../docs/reference/limits.md#when-a-node-is-full), the oldest first.

Of a step over 128 KiB the gateway keeps only references to the rows, and encodes them as fast as the client reads.

Runners use at most three quarters of the cores, and a fifth while the pool needs them all. Resumes and new subscriptions get [fewer while the node is late](../docs/operations/running.md#storms). A catch-up finds the user's changes in the log by key, so a minute offline
costs little more than the steps that were missed. Commits of thousands of rows are read through instead.

The log in memory keeps `--history` by the primary's clock. Within a further quarter of `--max-windows-mib`, and at least 64 MiB, it also keeps what reached the node
in that time, and all that a connected client still lacks. Nothing waits for a slow client: past that bound it gets the reset `expired`, and the node logs a warning.

A node keeps nothing about a client that has gone. On a resume it builds the windows at the client's
position, checks them against a hash of what the client holds, and replays. It joins the user's other connections once it is within 100 ms of them. Results have a total
order and exact sums, so every node builds the same ones. [The protocol](../docs/reference/protocol.md) has the rest.
