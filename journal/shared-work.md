# Work that is done once for a node

Topic: Tables and windows

## Problem

When 18,000 users each watched `sum(x)` over the same 40,000 rows and one commit changed them all, 4179e33 made
others wait 24 s and took 11.5 GiB. Routing made 16 bytes for each row and watcher, and then each user added up the same
changes. Each new user also paid the database's whole time for a tenant's dashboard. Windows must still never serve two users.

## Options

Only the last was built, so the first three have reasons and no numbers.

1. **A derived table in the store,** whose changes join the commit's, and a plan that scans it. History, routing and resumes
   come free. But the store's one writer would evaluate users' expressions, every commit would wait for the costliest of them,
   and each accumulator would need an encoding. A plan is made once for all tenants, and whether totals pay differs by tenant.
2. **Only remember each commit's sum of changes.** It has no state to keep. But a user's `max` would need every value, and the
   second user would open no faster.
3. **A goroutine that keeps the totals.** Every user of them would wait for it, behind the costliest summary.
4. **A cache for each range, which its users keep current.** Totals follow from the range and the position, so any user may
   build them, and any user can do without them. The window keeps its own routes and judges a total as it would a row. The
   plan does not change.

## Decisions inside it

- **A total's sample is a real row,** without the columns that nothing reads. So the scanner's own test of a row serves, and
  no second way to check a policy exists.
- **Whoever comes does the next piece.** A user who paused with the lock would hold up three shards from the lowest priority.
  Only a first read cannot be split, since it is one call into the store. Others wait for that without a turn.
- **A failed total keeps no error.** The message could quote a row, even one that has gone. Who may see it reads the rows.
- **Limits do not move.** Hidden rows and other users decide whether there are totals. So the user is charged the bytes of
  the rows, and a query that might pass its limit on rows is run again without sharing.
- **History is bounded by its length, not by time.** By arithmetic, a minute of 20,000 changes a second is 360 MB of small
  objects. Once history is an eighth of the range, reading the rows is nearly as cheap.
- **The first user builds.** That costs about what its own read would, and the second user then gains.
- **Equal routes share a sorted list.** Sharing only between identical routes would miss top-10s, whose boundaries all differ.

## Wrong guesses

- We dropped rows by a shared conjunct that can fail. Those go after the policy, so a user missed its policy's error on such a
  row. Rows now have three verdicts, and a sieve keeps one witness for each thing that a policy can see.
- We took a build for excused work, like any on hidden rows. A costly regular expression was then refused after twelve times
  the limit, and its client retried for ever. Sharing now ends at the user's limit, and after four costly pieces.
- We ended all summaries at any migration. That made an unrelated one cost every dashboard a new read.
- With routing fixed, a bystander still waited 159 to 227 ms behind 2,000 users who shared nothing: each kept its shard until
  its first pause. Pausing before the work made that 19 to 34 ms.
- We expected totals over "the last 30 days" to be shared already. `current_date` was a subquery, which put a Map between the
  aggregate and its scan. Computing it first took the second user of 21,600 rows from 7.2 MB and 90,418 rows looked at to 5.9 KB and 78.

## Numbers

All are from one 32-core virtual machine that other work kept at a load of 60 to 250, with the stand-in unless stated. So wall times
are high and uneven, and CPU times are about twice those of a quiet machine.

One node with `GOMAXPROCS=4`. Each user is a security context with a socket of its own, and one commit changes all 40,000 rows:

| users and query | sharing | load | CPU to open, a user | CPU for the commit | last delivery | a bystander waits | more memory |
|---|---|---|---|---|---|---|---|
| 18,000, `sum(x)`, while shards let later commits overtake | on | 63 | 0.75 ms | 0.43 to 0.71 s | 139 to 209 ms | 38 to 100 ms | 9 to 39 MiB |
| 18,000, `sum(x)`, after that was removed | on | 250 | 1.4 ms | 0.47 to 1.52 s | 142 to 677 ms | 150 to 260 ms | 0 to 45 MiB |
| the same, five more commits | on | 75 | 0.95 ms | 0.45 to 0.84 s | 118 to 187 ms | 118 to 186 ms | 1 to 46 MiB |
| 2,000, `sum(x)` | off | 75 | 15.6 ms | 25 to 27 s | 9.4 to 10.2 s | 19 to 34 ms | up to 39 MiB |
| 500, a `LIKE` that one row meets | no sieve | 63 | 12.3 ms | 1.60, 1.65 s | 485, 502 ms | 15, 28 ms | 1, 19 MiB |
| 1,000, the same | sieve | 88 | 11.5 ms | 0.08, 0.15 s | 16, 22 ms | 14, 15 ms | 2, 5 MiB |
| 1 with 1,000 different `LIKE`s | nothing to share | 62 | 12.8 ms a query | 6.4, 6.6 s | 6.1, 6.3 s | 4, 18 ms | 6, 13 MiB |

The targets for 18,000 users are 300 ms, 100 ms and 100 MiB. **The bystander's is missed** now that it waits for every delivery on its shard.

A new user's first result in ms, in a tenant with 50,000 issues on PostgreSQL 18. On and off ran side by side, twice:

| query | off | on |
|---|---|---|
| count and sum by status | 38, 55 | 1.4, 6.4 |
| a page with `count(*) OVER ()` | 28, 16 | 4.7, 3.0 |
| count by day, over a short span | 2.9, 4.4 | 2.3, 4.8 |
| open issues by assignee, joined to names (second run only) | 34 | 33 |

The last has about as many totals as a quarter of its rows, by the seed's arithmetic, so sharing has little to give.

`fanlight bench --nodes 1 --node-cores 4`, on and off side by side with one seed. No audit found a wrong result:

| workload | users | tx/s | engine cores, off | on | p99 in ms, off | on |
|---|---|---|---|---|---|---|
| `tallyhouse` `small` | 2,000 | 500 | 0.249 | 0.242 | 91 | 120 |
| `tallyhouse` `slice` | 12,500 | 5,000 | 0.608 | 0.600 | 183 | 173 |
| `chat` `large` | 4,000 | 1,000 | 0.373 | 0.373 | 19 | 19 |
| `tracker` `large` | 4,000 | 1,000 | 0.408 | 0.411 | 23 | 22 |
| `auction` `large`, three seeds | 3,900 | 1,000 | 0.506, 0.497, 0.535 | 0.502, 0.503, 0.548 | 59, 186, 193 | 133, 266, 79 |
| `issue_board` `large` | 2,000 | 300 | 0.635 | 0.502 | 108 | 62 |

`issue_board`, which has dashboards of large tenants, took a fifth less CPU in its one run. Sharing changes the others' by no more than
the noise: their ranges are small, or few users on a node have the same.
`go test ./internal/live/window -run - -bench 'Share$' -benchtime 1x -share-from-rows N` agrees. With N at 0, 256 and 32, an ordinary
delivery took 2.87, 2.79 and 2.83 µs. Asking whether a range is large was 3% of opening a window.

## Not shared

- **Ordered ranges.** The store's index is one. A top-n that a commit swamps reads it again.
- **Joins and subqueries.** Each inner side is a point read under its own policy, and what a user keeps of it is its verdict. An aggregate
  that the planner takes before a join is shared like any other.
- **A filter's first read.** It takes less than PostgreSQL does (23 to 32 ms against 39 to 42), and users seldom search for the same words.
- **A sliding span,** as in `at > now() - interval '30 days'`. It keeps a clock for each row: 23 MB a user for 21,600 rows. The way
  on is to share the rows after the next whole hour, and count only those before it alone.

## A summary's life, and sieves

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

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
