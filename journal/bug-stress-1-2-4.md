# Work in progress filled the node

Three bugs (stress-1, stress-2 and stress-4) had one cause.

| How it showed | Why |
|---|---|
| One insert of 4 MB into 4,000 users' lists took a node to 18 GiB. | What a commit's work kept was counted only at its end, and all users were halfway at once. |
| After a failover, 0 of 700 costly users were back in 120 s, on a node with room for all. | Hundreds of starts advanced together, and whichever came furthest was refused for the others' partial rows. |
| A bulk update ended 11 of 50 live queries on a node that was half full. | The same, for commits. |

**Fix** (`window/admission.go`). Work reports what it has made, or what its set has gained, at 64 KiB and then after each 256 KiB. At that point it joins a line, whose room is an eighth of the node's bound.
The oldest 32 users have a place, of 4 MiB by default. Of those who outgrow it, the oldest always goes on, and the rest while they fit. Nothing that has begun is refused for others' work in progress. Starts have one line and give up after 15 s. Commits, rebuilds,
migrations and moves between scopes have another, and only wait.

| Option | Against |
|---|---|
| A few slots | Four users who merely compute would stall everyone's large commits. So a place is kept whole only for its first 50 ms. |
| Going on while *older* work has less than the room | All grow together at first, so the kth reaches a kth of it. Twelve cross joins took a node to 2,108 MiB, against 1,205 now. |
| A slot before any work | Nobody knows beforehand what is costly, and cheap work would queue behind it. |
| Joining after 2 ms | The waiters' partial work is then megabytes each. |
| Waiting while building a summary | Those ahead may be waiting for that summary. Its builder never waits in line. |

**Cost.** Work of over 64 KiB takes a lock for each 256 KiB, and may wait. While a start waits, so do that user's other subscriptions. A commit that really does not fit still ends queries with `53000`.

**Measured,** once each on four shared cores. Under a bound of 512 MiB, 1,500 users and the insert peaked at 1,682 MiB resident, with their unsent steps. 340 of 340 users of a storm were served with no refusal. 0 of 50 lost the bulk update.

**Tests.** `TestOneCommitForManyUsersStaysWithinTheNodesBound`, `TestStartsThatFitTogetherAreAllServedAtOnce`, `TestABulkUpdateEndsNoWindowOnANodeThatIsHalfFull`, `TestALineTakesOnePieceOfWorkFromAUserAndNoneHoldsItByComputing`.
