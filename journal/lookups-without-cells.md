# Lookups, lists and the time, without a cell for each row

## Problem

After [traces](what-windows-keep.md), the generated cost test still had 40 kinds beyond their bounds, and `workloads/school` held
2 GiB of windows on a node. We read every failing case, and ran the worst by each of their plans. Five causes covered most:

| cause | worst case |
|---|---|
| A lookup by key made a cell of a kilobyte, or a trace of 200 to 500 bytes | 2.4 MB for a ranking under a policy that asks a parent |
| A count or a latest child for each row of a list kept 2 to 3 KiB of operators | 193 KiB for `list_embedded` |
| A comparison with `now()` kept a row, a cell and a timer for each row | 23 MB for a total over 21,600 rows |
| A new key made a group take all its totals again | 36 times the bound for a commit that changes nothing |
| The contest missed plans that read a twentieth of the rows | 12 times the bound, once the first cause was gone |

## Options for lookups

Only the last was built, so the others have reasons and no numbers.

1. **Compute the subquery once for all keys, and hold that set.** A test is then a hash lookup. But 6,000 visible parents take
   300 KB by arithmetic, which is over the bound, and a window that tests 20 rows must not read a set of 100,000.
2. **Share the join between users.** The joined table's policy still has to be asked for each user and row.
3. **Smaller traces.** Each would still cost a cell to make, and a chain of policies would still repeat its routes in each.
4. **A keyring:** no rows at all. The store is the set. What a window needs besides is to hear of changes, and to know what a key gave
   before the commit. A hash and a route give the first. The second follows from the present rows and the commit's own changes.

Keeping nothing and routing less are separate choices. The first depends only on how many keys visible rows have asked for, so a user's
charge cannot tell of hidden rows. The second counts a range, hidden rows included, and changes no charge. A wide keyring turns away
other keys at the offer, which answers the old objection that a whole range would wake everyone.

## The time

An alarm keeps the next 32 times at which a comparison turns. It does not parse the comparison: it notes how far each time lies from the
row's column, and finds the passed rows by that distance. So dates, shifted columns and zones with summer time need no rule each.
A bound that is not exact, such as a month ago, is a value that changes each second, and revises the rows between its two values.

We did not share sliding totals. A summary would have to expire rows between the commits that its users see.
Each user reads the range once, and then only the rows that expire.

## Wrong guesses

- Our first keyring kept 32 bits of each key. Two keys that collide would have shared an entry and not a route, and one would have missed its
  changes. It now keeps the hash that the route itself has. We found that by reading, and the tests had passed.
- A trace that had asked a keyring was lost whenever any key changed, so one new tag read 4,600 rows again. Each trace now has 32 bits for its keys.
- Those bits were dropped when a traced cell had traces of its own. That gave a wrong count, which `TestRandomChainsOfPolicies` found before it was on main.
- We gave a join a keyring as soon as its subplan had one. A join inside a traced cell then paid for both, and `by_label_name` grew from 206 to 275 KiB.
- Starting an `EXISTS` from the table that the outer row looks up made it a keyring, and gained nothing: 232 KiB against 218. It is not kept.
- Cells first fell asleep when their window was open. The contest then judged plans by what they held midway, and `gradebook` took 14,000 rows in place of 3,500.

## The contest

A cost had one row for each 16 bytes. Where every plan keeps 150 KiB, that hid the difference between 9,727 rows and 1,015. Memory now counts
less up to 144 KiB and more beyond. With 40 bytes a row, `my_teams_issues` took a plan that holds 149 KiB. With 28 it holds 65, and it held 38 before.

Eleven rivals shared so little that one five times cheaper never finished. Now all get three quarters in a query's 1st, 16th and 256th contest, and
otherwise take turns within a sixteenth of all work and some spare rows. With 16,000 of those, the generated test had a spelling at 6.7 times its bound. They are 40,000.
Giving no turns below twice the cheap cost made four more cases fail, and is not kept.

A favourite that costs more midway than at its end, as one does before it packs its groups, never counted as usual. So it paid for a full contest at
each opening: 56,000 rows where the plan takes 24,000.

## Numbers

These are counts for one window in a set of its own, on `school` with 5,000 users and one big school, on the stand-in. Each has 100 openings, contests included.

| query | rows looked at, median: before | after | KiB, median: before | after | KiB, most: before | after |
|---|--:|--:|--:|--:|--:|--:|
| `gradebook` | 23,142 | 3,241 | 569 | 80 | 942 | 235 |
| `to_mark` | 13,818 | 5,553 | 531 | 242 | 3,709 | 1,494 |
| `assignment_stats` | 3,432 | 2,112 | 234 | 115 | 2,515 | 942 |
| `children` | 2,324 | 1,332 | 256 | 65 | 535 | 120 |
| `forum` | 1,098 | 1,039 | 98 | 41 | 126 | 51 |
| `my_courses` | 515 | 398 | 70 | 40 | 70 | 40 |
| `news` | 558 | 493 | 48 | 28 | 83 | 75 |

A keyring's row takes longer than a cell's, since each is a search of the store. So time has fallen less than rows have. The machine's load was 40 to 90, and we have no quiet timing.

Over 10 seeds the generated test has 19 unmet kinds in place of 40, and the worst is 2.9 times its bound in place of 36. None is about a commit.

## What is still costly

- Users with the same parameters share a favourite, though an administrator and a member may need different plans. Most unmet kinds are that, or a first spelling that ran before the store had built its index.
- A ranking of 6,000 groups holds them all, about 500 KiB.
- A join under an aggregate or an unstreamed limit holds its left rows, about 350 bytes each with their keys.
- A keyring is wide only on a range that leaves out its whole key. One whose key has two columns, of which one never varies, keeps a route for each.
- No join, subquery or ordered range is shared between users.
