# A storm of costly queries never ended

**How it showed.** After a failover, 0 of 700 costly users were back in 120 s, on a node with room for all.

**Cause.** Hundreds of starts advanced together, and whichever came furthest was refused for the others' partial rows.

**Fix** (`window/admission.go`). Work reports what it has made, or what its set has gained, at 64 KiB, at each doubling, and then after each 256 KiB. It joins a line, whose room is an eighth of the node's bound.
The oldest 32 users have a place, of 4 MiB by default. Of those who outgrow it, the oldest always goes on, and the rest while they fit. Nothing that has begun is refused for others' work in progress. Starts have one line and give up after 15 s. Commits, rebuilds,
migrations and moves between scopes have another, and only wait.

| Option | Against |
|---|---|
| A few slots | Four users who merely compute would stall everyone's large commits. So a place is kept whole only for its first 50 ms. |
| Going on while *older* work has less than the room | All grow together at first, so the kth reaches a kth of it. Twelve cross joins took a node to 2,108 MiB, against 1,205 with places. |
| A slot before any work | Nobody knows beforehand what is costly, and cheap work would queue behind it. |
| Joining after 2 ms | The waiters' partial work is then megabytes each. |
| Waiting while building a summary | Those ahead may be waiting for that summary. Its builder never waits in line. |
| Places and nothing else | 80 visitors with slow sorts of 20 MB took them all, and a user's list of 300 rows came after 17 s, where it had taken 0.05 s. |

Because of the last, visitors have their own two lines, and the nth piece of work in a full line may make an nth of a quarter of the room. That list now takes 0.07 s, and 0.14 s if the 80 are signed in.

**Cost.** Work of over 64 KiB takes a lock for each report, and may wait. While a start waits, so do that user's other subscriptions. Behind about 500 users' costly work, all such work waits.

**Measured,** once each on four shared cores. 340 of 340 users of a storm were served with no refusal.

**Tests.** `TestStartsThatFitTogetherAreAllServedAtOnce`, `TestALineTakesOnePieceOfWorkFromAUserAndNoneHoldsItByComputing`, `TestModestWorkPassesAHundredPiecesThatAreLarge`, `TestVisitorsHoldUpNoUser`.
