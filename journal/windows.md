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
  user of a million-row channel hold a million entries. So a change to a policy's cell reads the range
  again. The cost is that such a change is not proportional to its effect.
- **An error amid a commit rebuilds the user's windows.** Carrying errors as signed rows through every
  operator is exact, and doubles each of them. Errors are rare and end a subscription anyway.
- **Windows copy the rows that they keep.** They first held the store's own. Once those lay in slabs, one kept row would have kept 256 KiB. A pass remembers its last copies by content, so the users whom a change reaches share one. Keying that by address would itself have kept slabs alive.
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

## A commit's cost follows what it changes

`go test ./internal/window -run - -bench IdleWindows -benchtime 4000x`, one run on a busy 32-core
virtual machine. Each commit changes one result. The figures are nanoseconds a commit.

| Route | 1,000 users | 10,000 users |
|---|---|---|
| equality | 753 | 752 |
| `IN` list | 508 | 557 |
| `OR` | 775 | 570 |
| range | 817 | 475 |
| a limit's boundary | 764 | 714 |
| join | 2,331 | 1,582 |
| implied by the policy alone | 1,100 | 656 |

The differences are noise.

## Known weak spots

- An aggregate's source holds 24 bytes for each row that it counts, in each user's set.
- A cell with its operators and routes takes about a kilobyte. At `tracker`'s size `large`, cells were
  about 400 MB of a node's heap.
- A window function is computed again for its whole partition.
- A lookup into a subquery that could not take its key wakes every key's cell on each change.
