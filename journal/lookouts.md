# Keeping nothing for other tenants' rows

Topic: Tables and windows

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

**Problem.** `issue_board`'s `org_comments` took 0.55 core in commits, for 252 windows. Comments have no tenant, so a large tenant's best plan walks everyone's,
and is offered each new one. Each foreign comment made a cell for its issue, another for the membership, a trace and two routes. The routes were seated, the traces
piled up, and the window then read everything again. Any child table whose policy asks its parent has this shape.

## Options

Only the last was built.

- **Move to the plan with keys once the walk has wasted what that costs.** By our estimate that takes 12 s, where a screen is open for 33. It then costs 100 ms and megabytes.
- **Answer memberships from the user's list.** That saves only the inner cell, and the schema cannot tell a user's list from a tenant's 50,000 issues.
- **A lookout.** The subquery's scan can find rows only in a few ranges: those of its other arguments, or of its own policy. A key with no row there is a *miss*.
  It costs one lookup, and nothing is kept. The lookout has a route for each range. When a row enters one, the rows with its key are judged again.

## What it assumes

- The subquery has no row unless its scan has one, and that scan's `PolicyProbes` hold every row that its policy passes. A common parent relies on the same.
- The ranges stay as they are until a cell that they were computed from changes. The scan is then read again.
- Nobody asks what a miss was before the commit. Only a scan that holds no rows does, so only scans with an order have lookouts.
- Its work is excused. In a query's own test, a hidden row would decide whether the user pays for a cell, so only policies have lookouts.

We broke six parts on purpose. The random test caught three, so `TestALookoutSeesEachKindOfArrival` was added for the others.

A tester then found wrong answers under a policy such as `EXISTS (... WHERE t.id = task AND NOT secret)`. The lookup used every equality, but the routes
read only the key and the watched ranges' columns. So a task that stopped being secret never brought its notes. The routes now read each column of the lookup.
None of our six policies had a constant beside the key.

## What bounds the harm

A lookout is posted only while most of a scan's traces are empty, so Tallyhouse has none. Its ranges may be busier than the traces' routes were. So it is given up
for good after more arrivals than 16 and half of its misses, or once an arrival has the scan read again, as it must without an index. That costs one more read of the scan.

A miss still adds 16 to a plan's cost. Otherwise walks would win for smaller tenants, who would then be visited for every comment.

## Measured

One run each, at `large`, with the node, the stand-in and the clients on the same four cores. The first run filled them, so it overstates the gain.

| | before, 8,333 users | after, 6,000 users |
|---|---|---|
| `org_comments` in commits, for each window | 2.2 ms a second | 0.6 |
| the rows that it looks at, for each window, with its starts | 1,050 a second | 510 |
| all commits' share of the node's profile | 22% | 14% |

The visit for each foreign comment remains. Routing could look the parent up once for all users.
